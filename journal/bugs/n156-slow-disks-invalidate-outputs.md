# N156: slow disks kept a changing output invalid (fixed below 1 s)

- **Found by** simulating a model tester's lead: outputs were mostly invalid for 3 s after all acceptors' disks turned slow.
- **Symptom:** with syncs of 120 to 200 ms on all acceptors, an output that changed in each slot was never valid. bdbd3e2 has that too.
- **Cause:** the schedule allows 35 ms for a slow sync. Each mark came after its slot was due, and an action delay of 1 never rose for late marks.
- **Fix:** the action delay is 2 while the roster names a slow disk, and 8 of the last 16 slots were decided too late for their verdicts. It falls again when fewer than 4 were.
  The time of the decision is the evidence because, unlike a late mark, it remains at an action delay of 2.
- **Tests:** `TestChangingOutputIsValidWhileAllDisksAreSlow`.
- **Cost:** near the threshold, changes act after 500 ms that mostly took 250 ms: the fourth row. `slow-disks.yaml` has the same figures over 100 slots.

| Controllers | Sync, ms | Valid before | After, with the first 2 s |
|---|--:|--:|--:|
| 12 real processes, 100 slots | 150 | 5% | 90% |
| 5 and 12, simulated, 200 slots | 150 and 180 | 2% to 3% | 94% to 95% |
| 12, simulated | 210 | 2% | 2% |
| 100, simulated | 105 | 85% | 98% |
| 100, simulated | 120 to 210 | 2% to 4% | 94% to 95% |

**Still open:** from about 210 ms, a sync and the hops around it exceed a slot. Each slot waits for the previous decision, so a backlog builds that no action delay covers (`TestKnownIssueSyncsOfASlotInvalidateOutputs`).
Skipping slots, as on [tight links](../skipped-slots.md), was not tried. After 10 s of syncs of 270 or 450 ms, the first slot after the fault was marked.

An action delay of 2 for any slow disk was rejected: syncs of 90 ms still fit into one slot.

## The stride

A [stride](../stride.md#slow-disks) closes the open case, for syncs of up to 700 ms: `TestSlowDisksCostAStrideUntilTheyRecover`.
