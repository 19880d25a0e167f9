# SP9: a common step of the clocks ended timed holds and orders

- **Found by** a model tester of the documented limits.
- **Symptom:** all running clocks stepped 1 h ahead. About 90 s later, a confirmed hold and an order with 8 minutes left had ended, and the output was a valid 0 kW.
- **Cause:** expiries and restoration timers are slot numbers, and the step skipped 14,400 of them.
- **Fix:** the step is [decided](../../docs/protocol/requests.md#steps-of-the-clocks), and postpones them all.
- **Tests:** `TestCommonClockStepKeepsEveryDuration`, `TestOutageCountsForEveryDuration`, `TestWriteAfterAClockStepIsNotProlonged`; repro/clocks/clock_step_ends_timed_requests.py.

## Options

- Each site could postpone its writes by the step that it has measured itself, without a field in the state. But a virtual machine whose monotonic clock stops in a
  pause would then prolong its hold alone. A decided step also needs a gap in the decisions.
- Decoding the state as that of a later slot would move the last release too, which would end every hold.

Two first attempts failed in the test. A restarted site limited its inherited bound to the state at its start, which had the old expiry. And a postponed timer looked as
if it had just started, so the outage made it pending, and it then restarted from a slot with an old number.

A model tester of this fix found N752: the state named only the last step, so a holder that was cut off during two ended its hold on its return. The state now also has the total
(`TestHolderThatMissesTwoClockStepsKeepsItsHold`).

## What remains

If the controllers start under the stepped clocks, the step equals a stop of that length: in both runs they have the same disks, and read the same clocks. The same holds
for a coordinator that has restarted since the last decision before the step. Steps under 3 s are not corrected, because two measurements on the slowest links can differ by nearly that.
The event report still derives a request's end from its `slot_count`.

**Cost,** derived from the fix and not measured: none without a step. After one, about 10 bytes in the output state, until a rewind. A minimum hold that had just begun starts again.
