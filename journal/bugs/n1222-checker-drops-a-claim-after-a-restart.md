# N1222: the checker drops the claim of an open feeder after a restart

- **Found by:** the fault campaign with `--feeders`, seed 4800611, simulated.
- **Symptom:** promise 6 was reported broken in two slots: a window closed a breaker "although only 425878 kW stay disconnected
  for an output of 500000 kW".
- **The controllers followed their rules.** The breakers that were open and inside the two windows had claims of 570,060 and 542,561 kW.
  No feeder had a meter, so a claim is the only load that a controller can know, and the checker counts it for that reason.
- **Cause:** `sumDisconnectedKilowatts` in `internal/lab/check` takes `closedAt > claimedAt`, without a command to open, for a trip after
  the end of a claim. It then counts the true load. A correct run meets that condition too:
  1. A command to open arrives while the breaker is still closing. It closes after the command, and then opens because of it.
  2. The site restarts, which resets the checker's command until the new process issues one.
  3. The window is trimmed in that interval.

  Eight feeders of four sites so counted with their true 62,790 kW instead of their claims of 213,962 kW.
- **Attempt:** in `checkFeederRecord`, set `claimedAt` when a breaker opens under a command to open. The first run then has the same history
  and no violation, the scenario below fails on 0 of 21 seeds, and the tests of `internal/lab/check` pass. It is not applied, because it
  makes the checker accept runs that it rejects now. It needs a review, and a test that a trip after the end of a claim is still detected.
- **Fix:** the rule is deleted. `checkClosings` in `internal/lab/feederaudit` replaces it: the equipment knows who has opened a breaker, so nothing is inferred from claims.
- **Test:** `internal/lab/acceptance/testdata/campaign/opening-follows-an-earlier-closing.yaml`, which had failed on 18 of 21 seeds.
  None failed if the second order follows the closings (slot 26), or if the sites restart after the trimming (12 s down).
