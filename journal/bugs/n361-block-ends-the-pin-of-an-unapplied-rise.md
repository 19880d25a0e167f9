# N361: a block after a change of the policy shed an ended request

- **Found by** a model tester of the policy, on real processes.
- **Symptom:** while the cluster was disarmed, a request began and ended, `min_hold_ms` changed, and a site was blocked. Afterwards 200,000 kW were shed, also beyond the minimum hold.
- **Cause:** the change pins the output. A block ended the pin and kept its value as the last setpoint, and only a pin falls with a dropped rise.
- **Fix:** a block or an unblock keeps the pin while part of the output is unapplied.
- **Cost:** the applied part then stays until the next setpoint, release or order, as after any change of the policy.
- **Tests:** `TestBlockKeepsThePinOfAnUnappliedRise`; `block_after_policy_change_sheds_ended_request` in repro/policy.
