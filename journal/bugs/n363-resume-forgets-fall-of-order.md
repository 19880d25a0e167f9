# N363: `resume` forgets an order's fall that is in progress

**Fixed since.** Every change now writes a [checkpoint](../checkpoint.md), so the steps go on. The rest describes 1fb2fd03.

- **Found by** a model tester of the policy and the operator's tools.
- **Symptom:** `restore_only_on_release` was turned off during the steps of an expired order of 200,000 kW. After `resume`, the output fell to 150,000 kW without a release.
  Without a change of the policy, the output stays at 250,000 kW above an order of 100,000 kW.
- **Cause:** `RecoverState` took the order's steps as a sign of a release, and so ended the wait. It also ends every authorization, for [N43](n43-resume-skips-min-hold.md).
- **Fix,** of the first symptom: an output of at least the order whose fall is in progress keeps the wait.
- **Tests:** `TestRecoveredStateKeepsTheWaitBelowAnOrder`; repro/resume/resume_restores_load_below_order.py.
- **Cost:** none.

## What is left

The steps end at a resume, and the load stays shed until the order is repeated. repro/resume/resume_ends_authorized_fall.py is the expected failure.
Keeping the authorization was rejected by argument, and not tried. A rise that ends it writes no checkpoint, so a resume could restore the load of a later event without a release.
The recovered floor also equals the output, so a setpoint before the first census would end the fall again.

By reading, the wait is still lost if no checkpoint has it, as after an offline change of the policy during the steps.
