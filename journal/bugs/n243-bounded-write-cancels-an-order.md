# N243: an absent site's unstored write cancelled an order

- **Found by** the campaign with permanent kills, seed 73000994, which needs all four of its faults. All runs here are simulated.
- **Symptom:** under `restore_only_on_release`, the last step after an order came one slot late. A lockstep test shows a worse effect:
  a hold of 800 kW is lowered to 500 and then ended, just before an order of 100 kW. The output stayed at 500 kW, although the floor fell to 50.
- **Cause:** since [N104](n104-unstored-hold-prevents-fall.md), the floor falls past an absent site whose unstored write has a bound.
  But `isOrderAwaitingCensus` and `advanceRestoration` called `listBlockers`, which still lists that site. That turned off the fixes of N186 and N106.
- **Fix:** both use `boundNewestCensus`, which applies the same bounds as a fall of the floor. The order waits only while the census and the bounds together are below the floor.
- **Safety:** neither rule moves the floor, and the output never falls below it. They only keep an authorization, or let a step reach the floor, as they do if the site is stated.
- **Tests:** `TestBoundedWriteOfAnAbsentSiteCancelsNoOrder`, also with a bound above the order; `bounded-write-delays-the-last-step.yaml` in testdata/campaign, which passes with its own seed and with 1 to 20.
- **Wrong guesses:** a hold that only ends, without being lowered first, does not show it, because the census of the order's slot then lowers the floor at once.
  A draft let the last step wait unless the bounded census was below the floor. The seed still failed.
- **Cost:** none.
