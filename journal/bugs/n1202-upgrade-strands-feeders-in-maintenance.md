# N1202: the upgrade strands the closed feeders of a site in maintenance (open)

- **Found by:** a model tester of the upgrade, on real processes.
- **Symptom:** 5,000 kW stayed stranded at an output of 0 kW, with all breakers closed, until `maintenance off`.
- **Cause, by reading:** 55b1d67d stored no reports of witnesses, so the [estimate for the upgrade](n888-upgrade-forgets-an-absent-sites-feeders.md) strands the selected feeders of every unlisted site. A site in maintenance sends no report that would replace it.
- **Not attempted.** Omitting such sites would hide feeders that were open when the maintenance began. A running site could report once after the upgrade.
- **Test:** `repro/upgrade/upgrade_strands_feeders_in_maintenance.py`, an expected failure.
