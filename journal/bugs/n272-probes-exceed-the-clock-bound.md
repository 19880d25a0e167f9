# N272: on 64 kbit/s, the clock bound had no room for the tolerance

- **Found by** the campaign, seeds 5007572 and 5008240. All runs here are simulated.
- **Symptom:** in clusters of about 100 or more on 64 kbit/s, single sites outside the committee were fenced with clocks a few milliseconds off. On idle links, 11 ms fenced them in 20 of 20 seeds, although 12 ms is tolerated.
- **Cause:** the bound counts typical datagrams, and a probe's reply has twice their payload. The narrowest possible frame reached 46 ms of the bound's 62 ms, and the drift takes up to 9 ms more. Small clusters have an allowance for queues, which hid that.
- **Fix:** the bound adds one transmission for each of the two round trips, less 4 ms. An acceptor's own target stays as it was. The lease margin is unchanged.
- **Measured:** none of those 20 seeds fails. With 90 of 120 sites writing, 0 of 8 runs end with a fenced site, against 4. Seed 5008240 recovers. Seed 5007572 ends with 3 sites fenced instead of 46; it is also [overloaded](../stall-rules.md#what-is-left).
- **Cost:** the bound is 72 ms instead of 62 ms on 64 kbit/s, and 3 ms wider on 128 kbit/s. It is unchanged from 256 kbit/s on.
- **Test:** the scenario `probes-exceed-the-clock-bound`.
