# N700: a site in maintenance loses its output when it is switched off

- **Found by:** a model tester of the core, on real processes.
- **Symptom:** the cluster's output changes during the maintenance, and the host is switched off and on. The site shows no output and no share until `maintenance off`.
- **Cause:** the site still learns decisions. Each with another output flagged the journal as changing ([D9](d9-power-cut-restores-output.md)), although the site applies none.
  A start drew the same conclusion from the history and the votes.
- **Fix:** in maintenance no decision sets the flag, and a start in maintenance ignores the history and the votes. The end of the maintenance sets the
  flag, because the decisions are there already. The journal is synced before the file `maintenance` is created or removed.
- **Tests:** `TestJournalIsFlaggedAtTheEndOfMaintenanceAndNotDuringIt`, `TestDecisionsDuringMaintenanceOutdateNoOutput`, `repro/maintenance/maintenance_power_cut_loses_output.py`.
- **Cost:** one sync at each change of the maintenance, derived.
