# N381: on narrow links, some sites act about 1 ms late after a crash (fixed)

- **Found by** the trace of [N380](n380-action-delay-overshoots.md). All runs are simulated, on 128 kbit/s.
- **Symptom:** a few sites mark a slot up to 1.4 ms after it is due. In the storm, outputs therefore differ for 0.2% to 0.3% of the time, against a target of 0.1%. e768466 does not show it.
- **Cause:** the fix of N272 widened the clock bound by 3 ms, but not the lease margin. A site can now keep a frame that reaches beyond the margin, so it can use a certificate that waits for a lease only after the slot boundary.
  On 64 kbit/s the bound grew by 10 ms; that was not measured.
- **Attempt:** sites outside the committee renewed their frames by the old bound, and stayed verified by the new one. That removed the delay in four of four runs with 200 sites.
  But in one run of the 1,000-site storm, seed 74006, the action p99 rose from 1,251 to 1,750 ms, and outputs differed for 4.7% of the time instead of 0.3%. The further probes are the likely reason, so the change was dropped.
- **Not tried:** a wider lease margin. It is part of the schedule, and needs a new protocol version.
- **Test:** `TestKnownIssueWideFrameDelaysMarks` is expected to fail.

## The fix

The lease margin now includes the same allowance as the clock bound. Over 8 seeds, the longest total mismatch of a run fell
from 11 to 4 ms. Leases end that much sooner on narrow links. The test is a regular one.
