# W13: 500 sites apply no slot, without any fault

**Found by** the campaign, as "too much load is shed": for 10 s or more no slot was applied.

**Cause:** the roles, the relays and the peers of pulls go to the best links. One zone had all of those, so the whole cluster's traffic crossed its trunk.
The queue reached 2 s, and the pulls that it caused kept it there. The small budgets of the scenario, which were suspected, had no part in it.

**Fix:** while a zone has more of the best links than its trunk can serve at 8 datagrams per member and slot, the next best links count as equal.

**Measured (simulated):** outputs were valid for 0.4% of 200 slots before, and for 100% after. Seeds 5002195 and 9603100 had the same layout, and pass.

**Cost:** such a cluster is scheduled for its slower links. A trunk that the cluster file does not declare is still not allowed for.

**Test:** `TestRolesDoNotOverloadTheTrunkOfTheFastestZone`.
