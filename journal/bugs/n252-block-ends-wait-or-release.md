# N252: a block after a change of the policy ended a wait, or a release

- **Found by** a model tester of the core, on real processes without a fault.
- **Symptom:** after a change of the restoration policy, an unrelated `block` or `unblock` cancelled a release in progress. If load was waiting instead, turning off `restore_only_on_release` then restored it.
- **Cause:** every command ended the pin, but only a release or an order ended its value. That value then counted as a demand which the output had reached.
- **Fix:** a block or an unblock keeps the pin while a fall is authorized or awaits a release.
- **Rejected,** by argument: ending the value too. The pin has replaced the last setpoint, so the output could fall below one that refused slots keep.
- **Tests:** `TestBlockAfterAPolicyChangeEndsNeitherAWaitNorARelease`; block_ends_wait_for_release and unblock_cancels_pinned_release in repro/policy.
- **Cost:** the fall resumes only with a setpoint, a release or an order.
