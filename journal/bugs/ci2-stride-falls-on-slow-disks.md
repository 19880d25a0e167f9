# CI2: the stride fell while the disks were still slow

- **Found by** `TestSlowDisksCostAStrideUntilTheyRecover`, after other fixes had redrawn its seed.
- **Symptom:** with syncs of 700 ms, outputs were invalid, or the stride was too short, 40 s after the fault began. At 55b1d67d that shows with 19 of 80 seeds.

| Cause | Fix | Test |
|---|---|---|
| Only an instance that round 1 decides measures the cycle time. A certifier that had learned every decision in a later round used the scheduled 59 ms, and drafted a stride of 1 | Without such a sample, the cycle includes the lateness of the fastest instance | `TestStrideFallsOnlyAsFarAsTheLatenciesAllowIfRound1DecidedNoInstance` |
| Outside a stall, rounds timed out long before the votes were synced, so instances took up to 22 rounds | Under a stride, an acceptor's rounds allow for its own slow syncs | `TestRoundsUnderAStrideAllowForASlowSync` |
| The coordinators of a collapse choose an initial roster with a stride of 4. A draft from before that lowered it to 2, and the collapse began again | Such a draft is ignored, unless its anchor has that initial roster | `TestDraftFromBeforeAnInitialRosterDoesNotLowerItsStride` |

With the first fix 9 of 100 simulated runs fail, with the first two 6, and with all three none.
The syncs of recovery still delay single instances by a sync, until the slots of the collapse are closed.

**Cost,** derived: on disks that take over a slot, a crashed coordinator costs two more syncs under a stride.
