# N360: a first policy takes an earlier event for the applied output (partly open)

- **Found by** a model tester of the policy, on real processes.
- **Symptom:** as in [N254](n254-first-policy-protects-unapplied-rise.md), but the cluster had shed and restored 200,000 kW earlier. The ended request was shed for the minimum hold.
- **Cause:** a first policy does not know when the unapplied rise began, so its census accepts an output of any age. Each running site stated the last rise that it had marked, although it had applied a fall since.
  A site that has been down since the earlier event states that event's output.
- **Fix:** a site's later output supersedes its marked rise. It has no cost in messages or bytes.
- **Left:** the site that was down, in 2 of 5 runs of its script. A census merges outputs by their maximum, without their slots. So it is the same in two runs: the site with 200,000 kW has missed the fall; or it alone has applied the new rise.
  Ignoring that site would restore applied load without the minimum hold in the second run. The slot of each output would tell them apart, but needs another wire format, which was not attempted.
- **Tests:** `TestLaterOutputSupersedesAMarkedRise`; `first_policy_takes_earlier_event_for_applied` in repro/policy. `first_policy_trusts_stale_output` is expected to fail.
