# D7: two old disks reverted an output that a running controller held

- **Found by** the fault campaign, and a model tester who reproduced the journal's open items.
- **Symptom:** 80,000 kW fell to a valid 0 kW, also on the controller that never stopped.
- **Cause:** only promises carried states, and their quorum covers one old disk in a small cluster.
- **Fix:** an acceptor that restarts during a stall polls all controllers for their newest decided state. It promises once all have answered, or two round trips into the next slot. The acceptors start at equal distances, so together they cover a large cluster.
- **Tests:** `TestOldDisksRevertNoOutputThatARunningControllerHolds`; repro/disks/two_old_disks_revert_output.py.
- **Cost:** while any controller is down, up to one slot more after a restart of the cluster. In the simulator, with 5 of 1,000 down, the first decision after a power cut came after 560 to 807 ms instead of 444 to 696 (six seeds, with other changes of this release). The poll takes an eighth of the budget for two slots, and then in every fourth.

A full read by each acceptor would take 15 s at 1,000 controllers. Letting the others push their state would load metered links throughout an outage. A holder that answers late, or not at all, still cannot prevent the fall.
Seed 5004311 already passed before the poll, and its scenario passes 20 other seeds on bdbd3e2 too, so it is no evidence.
