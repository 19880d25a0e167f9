# N323: a first restoration policy shed a request that ended after the change

- **Found by** a model developer, who reviewed what [N254](n254-first-policy-protects-unapplied-rise.md) had left.
- **Symptom:** a cluster without a policy was disarmed, a site proposed 200,000 kW, and `min_hold_ms` was set while that proposal still ran, or by `config offline` after a stop during it. It ended before the cluster was armed, and was then shed for the minimum hold.
- **Cause:** a state whose setpoint accounts for its output is not withheld. The fix of N254 took such an output for applied, unless a recent mark existed.
- **Fix:** it counts as unapplied too, until a mark or a census shows otherwise. The exception is an output that a pin, or the policy of a state of bdbd3e2, keeps up, because no request would restore that.
- **Tests:** `TestFirstPolicyDoesNotProtectAnUnappliedRequestThatIsStillCurrent`, which also requires that applied load keeps the minimum hold; `policy/offline_policy_sheds_ended_request` in repro/.
- **Cost:** if the request has ended, the cluster is armed only after a census, as under any policy. If only sites that then stay down have applied the load, it gets no minimum hold, as in N146.
