# N320: the checker ended a wait for a release before a rise was applied

- **Found by** the simulated campaign, seed 84003719.
- **Symptom:** 97,682 kW waited for a release, and the demand rose to 108,325 kW. Two slots later, with an action delay of 8, `restore_only_on_release` was turned off. The load stayed shed, and the checker required 0 kW.
- **Cause:** the checker took the rise for applied in the slot that decided it, which is right only for an action delay of 1. The engine was right: equipment still saw the waiting load
  at the change, and [that load keeps waiting](../../docs/policy.md#changes-of-the-configuration), as does load that is shed before the release.
- **Fix:** the wait can last until the coordinators have the mark of the rise. That is the slot from which the checker counts the minimum hold. With timely marks, a change one slot later must still restore the load.
- **Tests:** `TestWaitOutlastsAPolicyChangeOnlyUntilTheMarkOfARise`, for both sides of that slot; `policy-change-before-the-mark-of-a-rise.yaml` in testdata/campaign, which passes with its own seed and with 1 to 20. Its own seed and 11 failed before.
- **Cost:** none in the product.
