# N80: maintenance during a change of zones prevented every fall

- **Found by** a model tester of the operator's tools.
- **Symptom:** six of 16 sites went into maintenance while the change was scheduled, and 50,000 kW stayed shed.
- **Cause:** nothing checked the replica groups of the pending epoch. The fix of N59 added a local check, with which the script passes, but concurrent requests could still exceed the limits together.
- **Fix:** the certifier also admits new maintenance one at a time against the pending configuration.
- **Tests:** `TestConcurrentMaintenanceRespectsThePendingEpoch`, for `max_excluded`; repro/maintenance/maintenance_during_scheduled_change.py.
- **Cost:** none.
