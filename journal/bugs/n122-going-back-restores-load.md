# N122: the last step of "Going back" restored load

- **Found by** a model tester of `resume` and `rewind`.
- **Symptom:** 60,000 kW, kept by an order, by `restore_only_on_release` or by the minimum hold, became a valid 0 kW.
- **Cause:** the steps did not note the order, and ended the temporary one unconditionally. `order 0` also lifts both waits.
- **Fix:** step 1 notes the order and the holds. Step 6 keeps the temporary order until the noted order and the repeated holds cover the output, or the load may return.
- **Tests:** repro/upgrade/going_back_ends_order.py, which follows the steps.
- **Cost:** the operator, not the policy, ends a wait that began before the change of release.
