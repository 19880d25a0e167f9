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

## Restarted coordinators

A coordinator that had restarted since the last decision had no measurement, so its slot ended the timed requests. An acceptor's promise now states a step that its newest state lacks, and such a coordinator
takes the lower median of the acceptors that have learned a state since their start. So one host whose monotonic clock has stopped in a pause prolongs nothing, unless it is the only one of those.
With 4 of 7 acceptors restarted, 9 of 14 simulated runs lost an order before, and none does now (`TestClockStepKeepsATimedOrderIfCoordinatorsHaveRestarted`).

**Cost:** a flag in the report of protocol version 7, and up to 6 bytes in the promises between a step and its decision. Other runs send the same bytes.

**Open:** if the restarted acceptors are a quorum by themselves, they decide within seconds, while the step still fences the others for 90 s (`TestKnownIssueClockStepEndsATimedOrderIfAQuorumRestarts`).
An attempt let a fenced acceptor state the step in a report that is no promise, measured by its own protocol time. All 28 runs with 5 or 6 of 7 acceptors restarted still failed.
Probably its protocol time follows the former frame until that expires, so that it reports for no stepped slot. Waiting for it would delay each restart of a quorum by 90 s.

## What remains

If the controllers start under the stepped clocks, the step equals a stop of that length: in both runs they have the same disks, and read the same clocks.
Steps under 3 s are not corrected, because two measurements on the slowest links can differ by nearly that.
The event report still derives a request's end from its `slot_count`.

**Cost,** derived from the fix and not measured: none without a step. After one, about 10 bytes in the output state, until a rewind. A minimum hold that had just begun starts again.
