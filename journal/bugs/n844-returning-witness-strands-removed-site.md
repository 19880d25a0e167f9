# N844: a returning witness reported stranded load for a removed site

- **Found by** a model tester of the stored copies, on real processes. The witness was down from an event until after the site's removal.
- **Cause:** the copy of a removed site had no peers, and the other witnesses had dropped their newer ones, which had no open feeder.
- **Fix:** the last witnesses keep every report of a removed site until the table changes, and a returning one compares its copy with theirs.
- **Second fix:** only copies with open feeders were stored, so after restarts of the other witnesses nobody had the newer report. That also applied to a dead member.
  A witness now stores the version with which those feeders closed, in the write that deleted the copy before. It replaces any older copy with it.
  Without a copy, a member's load stays unknown, because the witness can have missed a later event.
- **Cost (derived):** up to two requests after a witness's return, repeated with a backoff while they get no answer.
- **Tests:** `TestReturningWitnessReplacesItsCopyOfARemovedSite`, `TestRestartedWitnessesReplaceAnOutdatedCopy`; repro/feeders/returning_witness_strands_removed_site.py.
