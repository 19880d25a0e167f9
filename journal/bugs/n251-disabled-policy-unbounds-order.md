# N251: disabling the policy let a deferred order restore all load

- **Found by** a model tester, as a lead, and reproduced in lockstep.
- **Symptom:** under `restore_only_on_release`, an order of 100 kW had outlasted its 2 slots, because a minimum hold deferred its fall. The policy was removed, and the output fell to 0 kW.
  Had the fall come first, the 100 kW would have kept waiting for a release.
- **Cause:** only that policy extended the order, and the state did not show that the load below it was already waiting.
- **Fix:** extending an order that is the whole demand starts the wait. Under any later policy, such an order lasts until its fall ends, and the rest keeps waiting.
  The checkpoint of a wait is written once that fall has ended, because `resume` keeps a wait only at the checkpoint's output or above.
- **Unchanged:** an order that is still within its slots at the change expires under the new policy, and its load is then restored.
- **Tests:** `TestOrderThatAwaitsAMinHoldBoundsItsFallWithoutThePolicy`, `TestTimedOrderBoundsEveryStepOfItsFall`. No test covers the checkpoint.
- **Cost:** that load needs a release.
