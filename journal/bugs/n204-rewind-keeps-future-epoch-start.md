# N204: a rewind left the start of a new epoch in the future

- **Found by** a model tester of the operator's tools, as a lead from the code. No run of real processes has shown it.
- **Symptom:** after a stop in the first 4 s of an epoch, a rewind moved the start in the committed record, but not in the vote. By the code, a site with only the pending record would commit the future start.
- **Cause:** the vote and the checkpoint kept their epoch state unchanged.
- **Fix:** in the stage `starting`, its first slot moves too.
- **Test:** `TestRewindGivesAStartingEpochOneStartSlot`.
- **Cost:** none.

The stages `preparing` and `checking` already abandon a change whose age is negative. The lead also named the recovery ballot, which stays ahead on purpose: `GetNextRecoveryBallot` exceeds it.
