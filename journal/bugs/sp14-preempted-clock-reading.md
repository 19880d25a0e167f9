# SP14: a preempted reading of the clocks looks like a step

- **Found by:** a model's reading of the code, after [valid outputs had differed for 11 ms](../clock-safety.md#a-lead-that-stays-open) on a busy host. That run has not been repeated.
- **Symptom:** with injected delays, the monotonic time falls behind the wall clock by the length of a preemption, which misdates events.
- **Cause:** `readAnchor` repeats a reading that takes over 100 µs, but accepted the eighth however late it was.
- **Fix:** each reading is a lower bound, so it takes the highest of them, extrapolated to the last.
- **Test:** `TestPreemptedLastReadingIsNoClockStep`.
- **Cost:** none, derived.

Two other suspicions stay as they were:

- **A drift of 1% or more during reordering**, beyond the assumed 100 ppm. 900 simulated runs with 9 or 12 controllers, of which 2 or 3 drift by 1% or 1.5%, had no violation.
- **A power cut between the writes of a cell and of its list** [lowers that slot's known depth to 0](../storage.md). On a simulated disk, a synced depth of 1 read as 0 after 12 of 100 power cuts
  (`TestKnownIssuePowerLossDuringARewriteLowersASyncedDepth`). The decision stays, and no depth is overstated. It is not fixed.

## Attempt: a sync between the list and the cell

A flush that appended a list for a marked cell synced the segment before it wrote the cell. No depth was then lowered in the 100 power cuts.
But with a simulated sync of 1 s, that flush took 1 s instead of 30 µs. It is not committed: a change of the output waits up to 20 ms for the flush, and then 20 ms for the [removal of `boot`](n741-crash-on-stalled-disk-restores-output.md),
and with `--background-writes=false` the flush runs in the event loop. Lists change when sites fail, so a slow disk would delay shedding just then.

A second list reference in each cell would keep the previous depth without a sync. That changes the disk format.
