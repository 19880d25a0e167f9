# N150: an outage just before a rise is due extends its minimum hold

- **Found by:** the control run of [N146](n146-applied-rise-is-forgotten.md), in which no disk is lost.
- **Symptom:** one site applied a rise in slot 42, while the four others were down for 2 s. The minimum hold counted from slot 55, but the checker required the fall 80 slots after slot 42.
- **Cause:** the checker took a timely mark for the start of the timer, although nothing was decided in its due slot. The controllers were right: the four sites shed that load only after the outage, and valid outputs are equal, so the earlier fall would have cut their minimum hold by 3 s.
- **Fix:** the checker's latest start of a timer holds only if the due slot has an output, or all controllers applied the change together. Otherwise it uses the bound that it has for any late mark. Its lower bound is unchanged.
- **Tests:** `TestOnlyAnOutageInItsDueSlotDelaysAMinHold`; `outage-extends-min-hold.yaml` in testdata/campaign, which failed with 19 of 20 seeds, and now with none (simulated).
- **Cost:** none.

## An outage that follows the mark

A model reviewer found that the first form of that rule also accepted a real regression. All five sites marked a rise, lost their links for 15 s, and applied it together in slot 42.
Its minimum hold of 20 s ended with slot 184. At bdbd3e2, which counted from the decision, it ended with slot 120 (simulated).

- **Cause:** the timer starts in the first decided slot that reflects the mark. Its coordinators cannot tell these sites from ones that were down.
- **Failed attempts,** simulated with seeds 1 to 20, of which the scenario fails 19:
  - Counting from the due slot whenever a mark arrives. All 20 pass, but a rise that is first applied after an outage loses its minimum hold (`TestMinHoldStartsWhenTheRiseIsApplied`).
  - Counting from there only if a census shows the rise as applied, from a known output. Then 4 fail. But with all sites killed for 15 s instead of isolated, all 20 restore the load early, against none before.
- **Why the census cannot tell:** it has the highest applied output, and a site that only had the mark states the same ([N146](n146-applied-rise-is-forgotten.md)).
  The timer needs the latest time at which any site applied the rise. That is a new field, and a controller of e768466 would not state it.
- **Fix:** the census [has that field now](../restoration-policy.md#timers).
- **Test:** `outage-restarts-min-hold.yaml` in testdata/campaign.
