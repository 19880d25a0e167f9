# N254: a first restoration policy shed an ended request

- **Found by** a model tester of the core, on real processes.
- **Symptom:** while a cluster without a policy was disarmed, a request began and ended, and `min_hold_ms` was set. Afterwards 200,000 kW were shed for the minimum hold.
- **Cause:** a state without a policy does not follow what was applied. The new policy read that as all of it.
- **Fix:** the first slot of a policy takes the whole output for unapplied, if the state is withheld or a recent mark exists. That mark corrects it in the same slot.
  Otherwise a census does. Its anchor must be from the new policy, because no controller states its output for an earlier one.
- **Left:** a request that was still current at the change, or at a full stop before `config offline`. That is [N323](n323-first-policy-protects-a-current-request.md).
- **Tests:** `TestFirstPolicyProtectsOnlyTheAppliedOutput`; repro/policy/first_policy_sheds_ended_request.py.
- **Cost:** by the encoding, up to 10 bytes in the value until that mark or census.
