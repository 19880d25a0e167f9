# S13: an upgraded cluster on slow links refused every change

- **Found by** a model tester who followed the other testers' leads.
- **Symptom:** b1f4541 accepts t = 2 on 128 kbit/s with 100 ms. After the upgrade, `config apply` and `config offline` refused every change of that cluster, so it could never leave shadow mode.
- **Cause:** each change ran the capacity check of `init`, which had become stricter, on the whole next configuration.
- **Fix:** a change is refused only if it adds to either overload: the datagrams by which a gather exceeds the budget, or the time by which a cycle exceeds the slot.
  Skipping the check for every overloaded cluster would be shorter, but would let a change stop one that still runs.
- **Tests:** `TestOverloadedClusterAcceptsChangesThatAddNoOverload`; repro/upgrade/upgraded_cluster_refuses_changes.py.
- **Cost:** one more topology is built for a change of an overloaded cluster.
