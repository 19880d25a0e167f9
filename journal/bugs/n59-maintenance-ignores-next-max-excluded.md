# N59: maintenance during a change that lowered `max_excluded` disarmed the cluster

- **Found by** a model tester of the operator's tools. No fault was needed.
- **Symptom:** both commands succeeded, and then nothing could be shed.
- **Cause:** `on` checked only the committee of a pending epoch. The change checked the absences only at its submission.
- **Fix:** `on` applies all limits of the pending epoch, its replica groups too. A site can leave before it holds that epoch, so the certifier repeats the change's check at the end of the preparation, and abandons it.
- **Tests:** `TestMaintenanceRespectsTheScheduledMaxExcluded`, `TestChangeIsAbandonedIfAbsencesExceedItsMaxExcludedDuringThePreparation`; repro/maintenance/maintenance_ignores_next_max_excluded.py.
- **Cost:** a change can be refused after its submission.
