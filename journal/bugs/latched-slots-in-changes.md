# Slots that a change of the configuration stored under an unverified clock

A model's review listed these by reading. None was reproduced on real processes.

| State | Finding | Test |
|---|---|---|
| The slot of the last write of a configuration | Fixed: monotonic. After a fetch with the clock ahead, a stalled disk would have held the starting stage for as long as the offset. The [fix of N16](n16-wrong-clock-fetches-no-epoch.md) made that fetch possible | `TestWaitForASyncEndsAfterTheClockHasGoneBack` |
| The wait for another leader of a seal | Now monotonic. It needed two acceptors with the same wrong clock, and the others still took their turns | `TestWaitForAnotherLeaderIgnoresAStepOfTheClock` |
| The last slot in which an origin asks | Unchanged: a change is taken only under a current frame | |
| Entering a term by the own clock | Unchanged: acceptors of both committees restart 20 s or an hour off, while sealing or scheduled, and the change completes | `TestScheduledCommitteeStartsAfterRestartsWithWrongClocks` |

Neither fix has a cost. Both tests were seen to fail with the timeout on the wall clock.
