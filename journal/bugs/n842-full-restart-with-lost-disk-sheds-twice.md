# N842: a site with a lost disk that started together with its witnesses shed its load twice

- **Found by** a model tester of the fix for BR9, on real processes. 32 MW stayed off for an order of 16.
- **Cause:** before its first decision, a witness answered the site's stamp without its stored copy. Its own request, which also counts as an answer, never had one.
- **Fix:** every stamp for a site has the witness's copy, which is the stored one before the first decision.
- **Option:** the site could ask again at its first decision. By then it has reported no off load, and others open.
- **Cost:** the stored copy can be outdated. Like the site's own stored feeders, it gives no command to open before the breaker reports open.
- **Tests:** `TestWitnessGivesASiteItsStoredCopyBeforeTheFirstDecision`; repro/feeders/full_restart_with_lost_disk_sheds_twice.py.
