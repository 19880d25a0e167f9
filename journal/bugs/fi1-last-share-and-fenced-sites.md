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

## Beyond a third of the sites

- **Cause:** a roster recorded no further defect, so no other controller learned that one more site was fenced. A defect removes a site's roles, and the limit keeps them spread.
- **First attempt:** the fleet view gave the live sites as "at most". That was only a warning, and is removed.
- **Fix:** `Roster.GetRequest` passes `DefectClock` and `DefectNoLease` beyond that limit. Loss and a slow disk remain limited.
- **Test:** `TestStatusNamesFencedSitesBeyondAThird`.

The concern was that a mass restart would move all roles to a few sites. It does not, because `DefectNoLease` needs 12 timely slots without a lease.
These runs have 40 and 300 simulated controllers, t = 3, the reference link or 128 kbit/s with a budget of 32, and two seeds:

| Fault | Effect of the fix |
|---|---|
| All restart | None in 8 runs |
| All clocks but the acceptors' step by 100 ms | None in 6 runs. With 300 on narrow links, the valid time rises from 61 and 96% to 100%, and the slots over budget fall from 62 and 48 to 26 and 36 |
| A random fifth of the clocks steps, four times | None in 6 runs. **Cost:** with 300 on narrow links, the slots over budget rise from 0 to 8 and 35 |
