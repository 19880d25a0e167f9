# N263: an offline change directly after the upgrade restored load that waited for a release

- **Found by** a model tester of the operator's tools, by reading. Then shown on real processes.
- **Symptom:** 50,000 kW waited for a release under bdbd3e2. Each directory was migrated without a decision, and `config offline` turned `restore_only_on_release` off. The next write of 0 kW restored all load.
- **Cause:** a state of bdbd3e2 has no flag for that wait. The first decision sets it, but only under the old policy.
- **Fix:** the coordinator passes the policy of the predecessor's epoch, and such a state waits if its output exceeds its demand without a release.
- **Tests:** `TestUpgradedStateKeepsItsWaitUnderAnotherPolicy`; repro/upgrade/offline_change_after_upgrade_restores_awaiting_load.py.
- **Cost:** none. A coordinator that lacks that epoch decides as before.
