# N857: the status had a false feeder shortfall in maintenance, and at a release

- **Found by** a model tester of the fix for FI2, on real processes. A site in maintenance stated 30,000 kW short after a release, or 0 kW with stuck breakers.
- **Cause:** the status compared the totals of the newest decided slot with the site's applied output, which was older or frozen.
- **Fix:** the status and the fleet view take the output of the totals' slot if that is the later one.
- **Option:** always taking it would hide the shortfall after an applied rise, whose slot has no totals.
- **Cost:** until a decided slot is applied, the shortfall can differ from the shown output minus the shed load.
- **Tests:** `TestFeederShortfallRefersToTheNewerOfTwoOutputs`; in repro/feeders, maintenance_site_reports_false_feeder_shortfall.py and release_raises_false_feeder_shortfall.py.
