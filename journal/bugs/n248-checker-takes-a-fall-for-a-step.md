# N248: the checker takes a fall from before a policy change for a step

- **Found by** the campaign, seeds 81000811 and 81001121 (simulated).
- **Symptom:** "too little load is shed" at the first step after a change that introduces steps. The output is correct.
- **Cause:** the previous policy had no steps, and had decided a fall that was applied only with a slot of the new epoch. The checker started the step interval with it.
  It already exempted such a fall if it was applied before the change; the interval counts from the last step.
- **Fix:** the part of a fall that a policy without steps has decided starts no interval.
- **Option not taken:** the controllers could delay the first step by an interval after every such change. That would keep load shed for longer than the policy says.
- **Cost:** none.
- **Test:** `TestOnlyAFallUnderAPolicyWithStepsStartsTheStepInterval`, which also requires that a second step is rejected.
