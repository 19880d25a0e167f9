# N847: after a missed release, a lost disk in the next event was not restored

- **Found by** a model tester of the fix for BR9, on real processes. 16 MW that the site had shed counted as stranded.
- **Cause:** witnesses name a missed release until the next output of 0, and the site then took no off load from any of them.
- **Fix:** it refuses only that of a witness which has missed the release too. Any other has converted the earlier off load to stranded load.
- **Cost:** none.
- **Tests:** `TestOnlyAWitnessThatKnowsOfAMissedReleaseRestoresOffLoad`; repro/feeders/missed_release_prevents_restoration.py.
