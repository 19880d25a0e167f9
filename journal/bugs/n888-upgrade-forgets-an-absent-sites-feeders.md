# N888: the upgrade from 55b1d67d forgot the open feeders of an absent site

- **Found by** a model tester of the operator's tools, on real processes. 15 MW were off instead of 10, and after a release nothing was stranded.
- **Cause:** the witnesses of that release keep their copies only in memory, so the full stop leaves the report only on the absent site's disk.
- **Fix:** a witness that has converted its directory strands the estimates of an unlisted site's feeders in its first window. The site's next report replaces them.
- **Cost (derived):** feeders that such a site has never opened are stranded too, until it returns.
- **Test:** repro/upgrade/upgrade_forgets_absent_sites_open_feeder.py.

## N1011: the site has failed before the stop

- **Found by** a model tester of this fix, who killed the site 3 to 30 s before the stop. Its 5 MW were in no total in 4 of 4 real runs.
- **Cause:** the estimate ran only at the first decision, whose roster lists each site that is not in maintenance.
- **Fix:** the witness keeps the estimate, and applies it if the site is unlisted before it has sent a report.
- **Option:** applying it at once would give it to each running site as its own last report.
- **Cost (derived):** the window's feeders of a site that starts late are stranded until it runs.
- **Tests:** `TestUpgradedWitnessStrandsTheFeederOfASiteThatHasNotReported`; repro/upgrade/upgrade_forgets_failed_sites_open_feeder.py.

## What remains

Others still shed that load again (repro/upgrade/upgrade_replaces_absent_sites_open_feeder.py, an expected failure).

**Failed attempt:** the witness counted the estimate as off and unverified. That script then passed 2 of 2 real runs. But where the absent site had skipped its feeder for an inhibit,
the fleet stated 15 MW while 10 MW were off, and an order of 14 MW opened nothing more, in 2 of 2. Without the attempt, both runs covered that order.

Subtracting the other sites' reports from the stored expected load could tell those runs apart while only one site is absent, and no other report has changed in the stop.
A witness sees those reports only in a complete sum, which needs its own statement, and the coordinator has then grown the window. So the coordinator would have to
attribute the difference to the absent site. That needs a field in the state, and so a change of the wire format.

Load that was stranded before the upgrade is in no window, so the remaining disks equal those of a run without it. Only the count of sites with an unknown load shows it.

**N1063:** a model tester found that a site which merely starts late has the same effect, without any fault (repro/upgrade/upgrade_replaces_late_sites_open_feeder.py, an expected failure; 5 of 5 real runs).
No further breaker opened in 6 of 6 runs in which the other controllers started first, and then the whole committee at once. That order avoids the bug, and is no fix.
A witness could state an unknown load until the site reports. That was rejected by argument: the fleet would meanwhile have no totals, and correct no shortfall.
