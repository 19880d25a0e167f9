# Outputs that differed for 32 s in a mostly cellular grid

All figures are simulated. In `scenarios/metro-core.yaml`, 94 of 987 sites have fibre, and take all relay and rotating roles. 27 of them are cut off for 15 s, which is within t.

## Trace

A split needs two things: a verdict that some sites lose until its certificate expires, and no later certificate. One overload caused both.

1. **Pulls went only to the best links,** and preferably to their idle leaves: about 20 sites. After one late slot, all sites pulled. Up to 9,000 pulls were sent in a slot, and one link with a budget of 160 was offered over 1,000 datagrams.
   Those leaves are also the heads and certifiers of the next slots, so they dropped votes and acknowledgements, which caused more pulls. No slot was marked for over 10 s.
2. **Each slow leaf sent three acknowledgements.** A head with 32 of them was near its budget without any fault.
3. **Fibre sites blamed their own links** for the jitter and the queues of cellular peers. Up to 115 sites were weak, of which 24 had a slow link. The roles then concentrated further.
4. **A verdict had one repair attempt.** Retries ended with the scheduled action delay, although congestion had raised the agreed one. A fibre relay pulled one of its own round trips before the due time, which is too late for cellular children.
5. **A slow leaf never bypassed a dead relay.** It got a copy of the decision, so it did not pull, and only a pull started a bypass.

The first guess, that instances take too long, was wrong. The core decides in 45 ms, and needs no stride.

## Changes

Repair peers are drawn in proportion to their budgets, among the links that are about as fast as the sender's. That replaces a token bucket which only tight budgets used.
The other four causes have one rule each.

Means of three seeds of 60 slots, with a change in nearly every slot and the cut in slot 10:

| Variant | Valid, % | Outputs differ, ms | Datagrams per slot | Slots over a budget, of 180 |
|---|--:|--:|--:|--:|
| Before | 89.8 | 55 | 9,492 | 75 |
| **All five** | **99.4** | 57 | **7,126** | 12 |
| Without the peers | 83.8 | 53 | 8,526 | 60 |
| Without the limit on copies | 98.3 | 2 | 7,718 | 22 |
| Without the attribution of delay | 97.8 | 53 | 7,401 | 18 |
| Without the verdict's repair | 98.3 | 129 | 7,067 | 13 |
| Without the bypass | 95.3 | 7 | 7,229 | 1 |

Such short runs do not contain the long split, and their mismatch is mostly chance. The whole scenario, on five seeds each:

| | Valid, % | Outputs differ, ms | Slowest shed, ms |
|---|---|---|---|
| Before: seeds 59358 and 1 to 4 | 58 to 90 | 527 to 31,882 | 2,000 to 16,078 |
| After, with the send queue: seeds 59358 and 11 to 14 | 99.1 to 99.95 | 4 to 255 | 1,000 to 1,500 |

## What failed, and what is left

- Drawing peers uniformly made the `tiered` links shed after 261 ms instead of 250 ms, with more pulls to links of 64 kbit/s. Weighting by budget ended that.
- A site could not simply apply an expired certificate. Another site can have become live since, without that decision.
- The trunks of the two fibre zones queue each broadcast, so some sites there still report a small slowdown at times. The schedule does not model that queue.
- The bypasses exceed a head's budget by up to a third, for a few slots after a mass failure.

## A returning relay that could not pull its roster

With seed 5303, outputs differed for 2.75 s after the 27 sites returned. The first guess was the bypasses, because 54 slots
were over budget. That was wrong: only site 571 differed, and its ingress was within its budget.

571 is declared as fibre, and runs on LTE. The decided rosters record that, so it is a leaf. After 15 s without decisions it
fell back to the initial roster, under which it relays to 42 sites. Those decisions and verdicts filled its link. The pull
of the roster waits for an idle link, and has a lower priority in the send queue, so none left for 12 slots.

A controller without a recent roster now forwards nothing. Nobody depends on it under a layout that only it uses.

| Outputs differ | Before | After |
|---|---|---|
| `metro-core`, seed 5303 | 2,754 ms | 4 ms |
| `slow-relays-return` (300 sites), 24 seeds | Over 1 s in 10, and up to 9.5 s | At most 2 ms |
