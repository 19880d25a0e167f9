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

**Tests:** `TestMeterSchedulesTheSlowerDirectionIfTheClockFrameShowsIt`; `repro/knowledge/one_way_delay_fences_site.py`.

## A corrected clock: no fix is possible

A link has 45 ms up and 5 ms down. Its controller starts 45 ms ahead, and is then stepped to the exact time. It stays fenced for 283 s.

Every frame reaches from 5 ms behind to 45 ms ahead of the true time. The clock moves from one end of that to 5 ms from the other. Now take a link with 0 ms up and 50 ms down,
and an exact clock that is wrongly stepped back by 45 ms. All of its probes and timestamps read the same. So a rule that accepts the first step accepts the second, which the guarantees say is fenced.
The controller waits, and a restart ends the wait. `repro/knowledge/corrected_clock_stays_fenced.py` stays an expected failure.
