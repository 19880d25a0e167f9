# N154: one stall of the network raised the action delay for 4 s

- **Found by** CI: `links/recovered_link_stays_slow` got an action delay of 2, with sites 0 to 5 and 9 weak, 30 s after its links were repaired.
- **Symptom:** 4 of 12 copies on three cores failed in that way. The delayed sites are 17 to 19, and in the six traces that were read they recovered within 6 s.
  The weak acceptors had slow disks, which does not change the action delay. It had risen again because another site reported 15 to 44 ms.
- **Cause:** the script's forwarder, a Python process, waited 30 ms or more for a core, and then delivered the datagrams of many peers at once.
  Two late peers and 20 ms of lateness in all counted as a slower link. The roster records that at once, and removes it only every 4 s.
- **Fix:** the quick rule needs a round trip that is late in both directions, which one stall cannot cause. Otherwise the lateness must last four slots.
  The scripts' forwarder is also bypassed while it has no rules, because its delay on a repaired link is real.
- **Tests:** `TestOneStallOfTheNetworkIsNoSlowdown`. The script is unchanged, and passed 105 runs in a row: five at once on three cores, on a real disk.
- **Cost:** delay in one direction is discovered after 1 s. With 60 or 120 ms at one or four of 12 real processes, no sampled output was invalid, before or after.
  A request from such a site, about 0.7 s after the onset, acted in 680 ms on average, and in 860 ms before.

| 20 real processes | Before | Meter | Bypass | Both |
|---|--:|--:|--:|--:|
| Pauses of the forwarder for 100 ms that raised the action delay | 10 of 24 | 0 of 24 | | |
| The same for 200 ms | 18 of 24 | 0 of 24 | | |
| Samples of 1,200 with an action delay above 1; no fault, eight clusters on three cores | 198 | 124 | 0 | 0 |

So the bypass is what makes the script reliable. A forwarder that is overloaded for a whole round trip is a slow link to any meter.

| Attempt | Result |
|---|---|
| Any lateness in the faster direction | The first replies wait 13 to 29 ms behind the held datagrams. That direction now needs half of the mean's excess |
| 1.5 slots for one direction | A leaf's parents rotate, and each repeats its old echo for four slots |
| Remove a slowdown from the roster at once | Not built: each change rebuilds every tree, which [fed itself](../discovery-on-real-hosts.md) on busy hosts |

Wrong guess: the margin that falls only every 1,024 slots, because the failure came 24 slots before such a multiple.
