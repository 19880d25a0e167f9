# One accepted range of recovery took 128 kB

- **Found by** `TestEngineMemoryIsBoundedUnderArbitraryMessages`.
- **Symptom:** the engine exceeded its 200 kB once other changes had shifted the fuzz input.
- **Cause:** each of the 1,024 slots of one run had its own copy of the vote.
- **Fix:** the slots of a run share one, which is copied before a change.
- **Tests:** the same.
- **Cost:** none.
