# S15: an exact clock stays fenced on an asymmetric link

**Found by** a model tester of the knowledge layer, in two forms.

## Delay in one direction: fixed

With 120 ms more in one direction, the site was listed and its slowdown recorded, but its clock was never verified.

**Cause:** the slowdown was the mean of both directions, and the clock bound follows it. Verification needs the far end of the frame, which is the slower direction.

**Fix:** a late round trip counts with its slower direction, less the clock tolerance. A clock offset looks the same, so the addition is at most the lateness of the mean. A wrong clock on a sound link adds nothing.

**Wrong first attempt:** it took the asymmetry from the datagrams alone. Queues are in one direction too, so congested links recorded twice the delay. On two seeds of a congested cellular network,
outputs were valid for 45 and 49% of the time, against 73 and 74% without the addition (simulated). Now the clock frame, which keeps the fastest round trips, must show the asymmetry too.
So a link that becomes asymmetric later fences its site once, briefly, when the old frame expires.

**Cost:** such a link is scheduled as if both directions were slow, which raises the action delay.

**Tests:** `TestMeterSchedulesTheSlowerDirectionIfTheClockFrameShowsIt`; `repro/clocks/one_way_delay_fences_site.py`.

## A corrected clock: fixed by serving both times

A link has 45 ms up and 5 ms down. Its controller starts 45 ms ahead, and is then stepped to the exact time. It stays fenced for 283 s.

Every frame reaches from 5 ms behind to 45 ms ahead of the true time. The clock moves from one end of that to 5 ms from the other. Now take a link with 0 ms up and 50 ms down,
and an exact clock that is wrongly stepped back by 45 ms. All of its probes and timestamps read the same. So a rule that accepts the first step accepts the second, which the guarantees say is fenced.
The first conclusion, that no fix is possible, was wrong: the output does not have to choose.

Generated runs also showed the opposite error. If the asymmetry centered the frames on a wrong step, eight of them counted as a correction. Valid outputs then differed for up to 42 ms, in 9 of 1,000 simulated runs, of which 8 pass with the fix.

**Fix:** the earlier reading stays a candidate until a frame excludes it, or the assumed drift covers the step. Meanwhile a slot is applied by the earlier of the two times,
and the output is valid only if it is current by both. Accepting a step is then safe either way. So 24 frames in a row that are centered on neither reading now end the fence too.

The first version had two errors, which generated runs found. It dropped a reading that lay 5 ms outside a frame, although a reading may be 12 ms off (2 of 2,500 runs).
And the step shrank between setting a timer and its expiry, so a read and the events disagreed for microseconds.

| Rejected, by reasoning | Why |
|---|---|
| Keep the time from before the step | A corrected site would go on showing valid outputs 45 ms early |
| Accept the reading nearer to the frame's middle | It accepts more wrong steps, and helps only if the step exceeds the asymmetry |

**Tests:** `TestStepOnAnAsymmetricLinkIsVerifiedWithBothTimesUntilAFrameExcludesOne`, `TestOutputIsValidOnlyByBothTimesOfAnUnprovenStep`; `repro/clocks/corrected_clock_stays_fenced.py`.

**Cost:** after a true correction on a link that is too slow to prove it, that site's output is invalid around each change for the size of the step, less 4 ms, and can change that much later.
This shrinks by 1 ms in 10 s, and ends at 12 ms: after 290 s for a step of 45 ms.
If the output changes in every slot, that fails the lab's recovery check: 1 of 1,170 campaign runs, and `unproven-clock-correction.yaml`, which passed before.

**Left:** if the frames are centered on the wrong reading, the correction looks exactly like a wrong step on a symmetric link, which must stay fenced. That lasts for the same time, or until a restart.

Campaign seeds 14000296, 32000406 and 51000213 show the same cost, and no differing outputs or early marks. A build without the wait for both times passes all three.
The first two have no step fault: the time source removes the error of a fast or slow oscillator, which is a step against the monotonic clock.

So does seed 1200118 with `--max-controllers 16`, which is `restart-during-a-wrong-clock-step` in testdata/known. A site on links of 100 ms restarts while its clock is 58 ms ahead, and the clock is then corrected.
Its output is invalid for about 48 ms before each change, which shrinks by 1 ms in 10 s. That fails with 12 of 12 seeds, and with 0 of 6 without the restart and the full disk.

Two more files in testdata/known have the same symptom, and are listed under S15 without a trace. `clock-drifts-on-an-lte-link` fails with 20 of 20 seeds: two clocks lose 40 ms, and are corrected.
`clock-steps-on-undeclared-long-links` fails with 5 of 20, with 2 of 20 if its clock steps are the only faults, and with none without them.

**Tried and dropped:** a new frame every 2 s while a former reading remains. The scenarios of 32000406 and 51000213 still failed with 11 and 15 of 21 seeds, the same ones.
Their frames reach about 90 and 32 ms to each side, and the steps were 52 and 27 ms. So a link of 10 ms can be too slow to prove a correction.

**Tried and dropped:** discarding a former reading once a frame's middle is four times nearer to the clock. Simulated failures fell from 24 to 0 of 24 seeds in `unproven-clock-correction.yaml`,
and from 17 to 0 of 24 in `acceptors-drift-on-long-links.yaml`, so both have this one cause. But a wrong step of 30 ms on a link with 65 ms up and 5 ms down gives the same frames as a correction on a symmetric link.
It was then accepted without the wait for both times (`TestStepOnAnAsymmetricLinkIsVerifiedWithBothTimesUntilAFrameExcludesOne` fails), so valid outputs could differ.
