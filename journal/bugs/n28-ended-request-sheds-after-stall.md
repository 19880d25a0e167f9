# N28: an ended request was still shed after a stall

- **Found by:** a model tester of the holds, in the first fix of [W1](w1-ended-request-sheds-after-rearm.md).
- **Symptom:** under a minimum hold, a disarmed cluster also lost its quorum for 2 s while a request stood. The request ended, and was shed once the cluster was armed again.
- **Cause:** after any gap in the decisions, that fix took the rise for applied, because the coordinators could have missed its mark.
- **Fix:** the census says whether any controller has applied it: rule 4 of [decided and applied](../decided-and-applied.md#the-rules).
- **Tests:** `TestRiseJustBeforeAStallKeepsItsStepsOnlyIfAControllerHasAppliedIt`; `policy/ended_request_sheds_after_stall` in repro/.
- **Cost:** up to 7 bytes in the acknowledgements of withheld slots.
