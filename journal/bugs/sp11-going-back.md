# SP11: the steps for going back restored load

Found by a model tester who followed the changelog on real processes. The earlier binary cannot change, so each fix is one of the steps.

| Symptom | Cause | Fix |
|---|---|---|
| A rise just before the stop was undone | The output was noted while the cluster still decided | It is read from the acceptors' directories after the stop |
| A site in maintenance returned to service, with a lower share | The steps omitted maintenance | It is repeated, and that site's equipment stays disconnected until the work ends |
| The earlier binary refused the usual flags | They were newer | The steps list them, and what is lost with each |
| Breakers stayed open without a controller | The steps omitted feeder tables | A cluster with feeders goes back only with all breakers closed, and its inhibits are repeated |

**Tests:** `going_back_*` in repro/upgrade, which follow the steps through `harness/scenarios/going_back.py`. The step for feeders has none.

**Cost:** no way back during an event with feeders. A new cluster cannot know which open breakers it has shed, so it would close some, and replace the others.
