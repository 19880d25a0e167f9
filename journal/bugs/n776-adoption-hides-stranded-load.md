# N776: a rise that an absent site had adopted was in no figure

- **Found by** a model tester of the core, on real processes.
- **Symptom:** X is cut off at 0 kW, and Y during a later order. They reach each other, so X adopts the order. After the release, `stranded_kw` had only Y's share.
  Likewise, a returning site shows the output before any mark includes it, and can fail in that half second.
- **Cause:** the balance had each site's share at its last contact, and presented that as exact.
- **Two runs look the same** to the cluster: this one, and one in which X and Y crash at those times. So no exact figure exists.
- **Fix:** each absent site also has the lowest and highest share of all slots since its last contact. The search reads them from the history, and the tracker adds
  each later slot. Where they exceed the figures, `possibly_stranded_kw` and `possibly_restored_kw` give the difference, the site counts in `unknown_share_count`,
  and the pages show a range. The second key covers the reverse error: a site that has adopted a fall counted as shed in the next event.
- **Not chosen:** adding the range to `stranded_kw`. Every site that is down throughout an event would raise the alert for stranded load.
  Using only the outputs that another absent site held: a site also takes outputs over a link that is cut in one direction, and at a short return.
- **Cost:** a site that was down throughout an event has a warning until it returns. Each change of the output visits every absent site once.
- **Tests:** `TestSearchGivesTheRangeOfLaterShares`, `TestTrackerWidensTheRangeOfLaterSharesUntilTheSiteReturns`, `TestPageGivesTheRangeOfASiteThatHasMissedChanges`;
  adopted_rise_hides_stranded_load.py and returning_site_adopts_rise_and_fails.py in repro/reports.
