# N79: the order of stopping decided whether load kept waiting for a release

- **Found by** a model tester of the operator's tools.
- **Symptom:** the only writing site was stopped first, and `config offline` turned `restore_only_on_release` off. The relay's usual 0 kW then restored 50,000 kW.
- **Cause:** the fix of W8 kept the wait only if the slot before the change had a setpoint.
- **Fix:** load that waits for a release keeps waiting under any new policy.
- **Tests:** `TestLoadKeepsWaitingForAReleaseIfThePolicyChangesInARefusedSlot`; repro/policy/offline_change_restores_awaiting_load.py.
- **Cost:** that load always needs the one `release` that it needed before the change.
