# N844: a returning witness reported stranded load for a removed site

- **Found by** a model tester of the stored copies, on real processes. The witness was down from an event until after the site's removal.
- **Cause:** the copy of a removed site had no peers, and the other witnesses had dropped their newer ones, which had no open feeder.
- **Fix:** the last witnesses keep every report of a removed site until the table changes, and a returning one compares its copy with theirs.
- **Limit:** only copies with open feeders are stored. If both other witnesses have restarted too, nobody has the newer report, and the load counts as stranded.
- **Cost (derived):** up to two requests after a witness's return, repeated with a backoff while they get no answer.
- **Tests:** `TestReturningWitnessReplacesItsCopyOfARemovedSite`; repro/feeders/returning_witness_strands_removed_site.py.
