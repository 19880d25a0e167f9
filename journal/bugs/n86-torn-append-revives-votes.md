# N86: a torn append revived an outdated vote

- **Found by** `TestCrashAtEveryOperation`, when the syncs of [N84](n84-restart-reports-unsynced-decisions.md) moved its crash points.
- **Symptom:** after a power cut, a decided slot had a vote with an earlier promise than the last confirmed one. Its decision was intact, and no effect on a cluster is known.
- **Cause:** any damage to the newest generation of the vote log made the start replay the previous one. A compaction can replace a vote by its decision before that vote is ever written, so the previous generation has only its predecessor.
- **Fix:** the previous generation is replayed only if the snapshot itself lacks an entry. It has nothing that a later append lacks.
- **Test:** `TestTornAppendRevivesNoVoteOfThePreviousGeneration`.
- **Cost:** none.
