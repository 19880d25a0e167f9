# SP11: the steps for going back restored load

Found by a model tester who followed the changelog on real processes. The earlier binary cannot change, so each fix is one of the steps.

| Symptom | Cause | Fix |
|---|---|---|
| A rise just before the stop was undone | The output was noted while the cluster still decided | It is read from the acceptors' directories after the stop |
| N1060: an ended event was shed again | The steps took the highest last output, also of an acceptor that had been down since | They take the output of the newest slot |
| N1061: under `order_mode: add`, held load was shed twice | The order that carries the output was added to the renewed holds | The new cluster has the mode `max` until that order ends. No sequence of commands hands over a standing additive order without a dip or a double, so none may stand |
| N1066: commands got 503, and proposal caps and other keys were lost | The steps omitted `resume`, and those keys | They name them. The conversion of the feeder table also doubles the quotes in a plain name |
| A site in maintenance returned to service, with a lower share | The steps omitted maintenance | It is repeated after an order of the output that the site had kept, which gives it the same share. 1fb2fd03 loses that share, so there the site's equipment stays disconnected until the work ends |
| The earlier binary refused the usual flags | They were newer | The steps list them, and what is lost with each |
| Breakers stayed open without a controller | The steps omitted feeder tables | A cluster with feeders goes back only with all breakers closed, and its inhibits are repeated |

**Tests:** `going_back_*` in repro/upgrade, which follow the steps through `harness/scenarios/going_back.py`. `going_back_during_event_moves_breakers` is the expected failure: it ignores the rule to wait,
and the new cluster replaces the open feeder by another.

**Cost:** no way back during an event with feeders. A new cluster cannot know which open breakers it has shed, so it would close some, and replace the others.

## Attempt: inhibit the closed feeders during the start

The script inhibited every closed feeder in the new cluster of 55b1d67d before it connected the equipment, and ended those inhibits 5 s afterwards. It then watched for 36 s. All runs had real processes and 7 sites.

| `nominal_kw` of the open feeders in the new table | Runs | With a moved breaker |
|---|--:|--:|
| As saved, and equal to or above the true load | 4 | 0 |
| As saved: 6,000 kW for a true 8,000 kW | 1 | 1. A second feeder opened, and 16,000 kW were off for an order of 8,000 kW |
| The true load before the opening. Six runs had 28 feeders with random loads and priorities | 10 | 0 |

So the steps work only with the load that each open feeder had. `gridpact feeders` shows 0 kW for it, and the new cluster cannot measure it.
The script took it from its model of the equipment, which an operator may lack. The rule to wait for the end of the event therefore stays. Rotation, stranded feeders and sites in maintenance were not tried.
