# N253: a change of the policy shed a rise that nobody had applied

- **Found by** a model tester of the core, on real processes.
- **Symptom:** while the cluster was disarmed, a request was made and released, and `restore_interval_ms` changed. Afterwards 150,000 kW were shed.
- **Cause:** the change pinned the decided output, and the pin raised it again when the rise was dropped.
- **Fix:** the pin falls with a dropped rise. A pinned state follows its unapplied rise even if the new policy delays no fall.
- **Rejected,** by argument: pinning only the applied part. In an armed cluster, a change just after a rise would then move the output.
- **Checker:** its lower bound under a pin required that rise too. It now requires the applied output, and the rise once that is applied (`TestPinProtectsAnUnappliedRiseOnlyOnceItIsApplied`).
- **Tests:** `TestPolicyChangeKeepsOnlyTheAppliedPartOfAReleasedRise`; repro/policy/policy_change_sheds_released_request.py.
- **Cost:** none.
