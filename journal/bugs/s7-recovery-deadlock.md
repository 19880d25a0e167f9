# S7: recovery deadlocked after a staged return

- **Found by** a model tester of consensus and its disks.
- **Symptom:** with all controllers up, no open slot was closed in 600 s.
- **Cause:** each failed attempt left 1,024 stored promises. At 8,192, an acceptor refused every other range.
- **Fix:** one promise covers all slots up to the highest prepared one, and the limit is gone. The promises of format 3 are merged into it. Inactive slots without a vote are dropped.
- **Tests:** `TestAbandonedAttemptsTakeBoundedMemory`, `TestBallotAfterARewindExceedsThePromiseOfTheWrongClock`; repro/history/long_outage_recovery_deadlock.py.
- **Cost:** attempts for different ranges now preempt each other.

A promise from a clock that ran ahead would now block all recovery after a rewind. Resetting it is unsafe, because a vote of that ballot would outrank a value that is chosen later. So the high bits of a ballot count the rewinds.
