# W2: steps and the minimum hold elapsed while nothing was applied

- **Found by:** model testers of requests and of histories.
- **Symptom:** after a cut of 20 s, equipment went from 110,000 to 10,000 kW with steps of 10,000. A minimum hold of 15 s lasted 0.7 s.
- **Cause:** `Decide` started each timer in the slot that decided the change, and a disarmed cluster keeps deciding.
- **Fix:** a timer is pending until the coordinators have a mark of its change, and starts then. See [decided and applied](../decided-and-applied.md).
- **Tests:** `TestStepsWaitWhileNothingIsApplied`, `TestMinHoldStartsWhenTheRiseIsApplied`; `policy/steps_skipped_while_disarmed` and `policy/min_hold_skipped_while_disarmed` in repro/. On real processes the largest fall is now 10,000 kW, and the script measures 14,976 ms of the hold.
- **Cost:** no delay without faults, except that steps are at least L slots apart. With a policy, the state has its timers for as long as load is shed.
