# D13: three open items of the journal

- **Found by** model reviews of the journal.
- **Symptom:** each jump of the clocks deleted one more segment within the retention. A kill during a stalled write made a reported slot `pending`. An output can continue one setpoint while its slot records another.
- **Cause:** a partly used segment counted like a full one. For the others, see below.
- **Fix:** a segment counts only if rounds have decided slots at both its ends. Up to as many again are kept, which is 635 by default.
- **Tests:** `TestRepeatedClockJumpsPruneNothingWithinTheRetention`.
- **Cost:** each outage across the end of a segment keeps up to two more segments.

**The stalled write is not fixed at the reporter.** A report now waits 0.5 s for its sync, and the acceptors have logged the decision, so it is fetched again. Until then the restarted reporter says `pending`.
Only a controller that reports nothing while its disk stalls would avoid that, against the promise that it still reports. Delaying reads after a start would not help one that is cut off.

**The two setpoints are not fixed.** [The earlier argument](pruned-slots-and-minority-votes.md#two-setpoints-in-one-slot) still holds with known losses, because it needs only old disks. `chain.pml` shows the case.
