# FI1: a wrong last share hid stranded load, and a fenced site read as live

- **Found by** a model tester of the clients' record, and one of the documented limits.

| Symptom | Cause | Fix |
|---|---|---|
| A site applies a change and crashes. Its last share is exact, and from before that change | The search read `Excluded`, the union over all depths. The change's second mark counts the dead site out | The history also stores which of the excluded the first mark included |
| A site returns and fails while the asked controller is cut off. The old share stays | A search began only for a site that the previous applied slot included | After a gap that is long enough for a return, all absent sites are searched again |
| A site without a lease reads as `live` | Only a wrong clock was reported | A site that timely decisions have listed for 12 slots and the lookback reports `DefectNoLease`, and the roster records it |

- **Tests:** `TestShareAtTheLastContact`, `TestTrackerSearchesAgainAfterALongGap`; crash_after_change_misstates_share.py, returned_observer_keeps_old_share.py and fleet_lists_fenced_site_as_live.py in repro/reports.
- **Not chosen:** adding `depth`-1 later rounds to the candidates. That needs no new data, but misses a site that returns for fewer rounds than `depth`, and widens every range.
- **Cost:** one more list in the few slots around a crash. After a gap, last shares are unknown until the search has ended. A site with `DefectNoLease` gets no roles.
- **Beyond a third of the sites,** a roster records no further defect, so no other controller learns that one more site is fenced. The fleet view then has
  `live_count_uncertain`, and shows "at most" (`TestPageStatesThatFurtherFencedSitesReadAsLive`). Recording every defect was not chosen: a defect removes a site's roles,
  so a mass restart would move all roles to a few sites, and all eight bits of a condition are in use.
- **Attempt, not adopted:** `Roster.GetRequest` passes `DefectClock` and `DefectNoLease` beyond that limit. The status then named 5 of 5 fenced sites among 12, and the roster's tests passed.
  Its effect on the roles and on the roster's size after a mass restart of a large cluster is not measured, and the limit exists for that case.
- **Expected failure:** `TestStatusNamesFencedSitesBeyondAThird`.
