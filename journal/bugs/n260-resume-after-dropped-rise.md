# N260: `resume` after a dropped rise restored load that waited for a release

- **Found by** a model tester of the operator's tools.
- **Symptom:** 50,000 kW waited for a release after `restore_only_on_release` had been turned off. A request of 70,000 kW began and ended during an outage. After a later `resume`, the next write of 0 kW restored all load.
- **Cause:** the newest checkpoint had the unapplied rise, because dropping it writes none. `RecoverState` took the lower applied output as a sign of a release.
- **Fix:** only an output below the checkpoint's applied part ends the wait.
- **Tests:** `TestRecoveredStateKeepsTheWaitAfterADroppedRise`; repro/resume/resume_after_dropped_rise_restores_awaiting_load.py.
- **Cost:** none. A release writes a checkpoint of its own.
