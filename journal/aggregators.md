# Acknowledgements after a mass failure

All figures are simulated.

## Problem

Each leaf of a dead parent sent its own bypass, and each certifier polled each remaining leaf itself. Neither fits a budget.

- After `metro-core` lost 27 fibre sites, heads received up to 98 bypasses and certifiers 142, on a budget of 160. The link
  dropped the heads' reports with them, and healthy sites were counted out.
- Five rules deferred bypasses to later slots on signs of a mass failure. Jitter gave the same signs (N561).
- In `emergency/hurricane` a certifier needed 300 polls, and could send about 14 in a slot. No round ended before the
  roster had unlisted the dead relays.

## Options

| Option | Result |
|---|---|
| A fixed quota of bypasses per slot | Not built. It must assume that all parents fail, so half of a dead relay's leaves would wait a slot |
| No bypass, only polls | Not built. A leaf that pauses between its acknowledgement and the poll would be counted out |
| **A sibling merges the bypasses** | One report replaces the dead relay's. It costs a hop, and the five rules go |
| **A certifier delegates polls to sites that have acknowledged** | One request and about two reports for up to 24 leaves. It covers dead aggregators and heads |
| **No direct answers to a certifier that is also a head** | See below |

## Results

The short `metro-core` has 90 slots, a change in every third, and the 27 sites cut off for 12 s. Four seeds each:

| Variant | Slots over budget | Outputs differ, ms | Storm with 4 ms more jitter: slowest action, ms |
|---|---|---|---|
| Before | 31 to 38 | 1 to 361 | 700 to 750 |
| Aggregators and delegation | 26 to 36 | 1 | 500 |
| And the limit on direct answers | 0 to 1 | 1 | |

The guess that bypasses caused the lasting overload was wrong. With 27 fibre sites gone, the ring is so short that a
slot's certifiers are among its heads. Trunk queues made two leaves of nearly each relay overdue, and their 80 direct
answers arrived with the head's 47 votes and 45 acknowledgements. The bypasses followed from the lost datagrams.

## Other causes that the traces showed

- A leaf was polled only after its relay, and under overflow no relay was polled. Both waited for the relay's timeout.
- Unanswered polls counted against the budget in all later slots. They now count half as much in each.
- A round that inherited 400 timeouts awaited few sites, so it lowered the action delay while dead sites had the roles.
  It also did not draft again for them.
- In `national`, the timeout of an LTE leaf had a margin of its own hop, 70 ms. It missed the next verdict by 8 ms, and the
  slot acted after 1,000 ms. The margin is now the core's hop.
- **A split of 2.75 s** in one `hurricane` run: five pulls of a verdict in a row went to dead peers, its certificate
  expired, and the next 8 slots were late. One peer of each retry is now a controller that was heard from recently.
- **A split of 1 s** in one `combined` run: a congested relay's pull of the verdict expired in its send queue, behind the
  decisions that it forwarded. Such pulls now leave first.
- In 3 of 16 `hurricane` runs, slots took 10 rounds and the slowest rise 2.5 to 3.75 s. A coordinator sent its long
  proposal to the 27 dead acceptors too, in the order of the roles, so the last live ones got it after their timeouts.
  The acceptors that have reported now always come first. One run of 16 still took over 2 s.

## A partition that heals

5 of 11 sites, on 40 ms links, are cut off for 9 to 10 s as the demand rises. `max_excluded` is 2. Each row adds to the one before.

| Change | Runs of 120 in which outputs differ for over 100 ms |
|---|--:|
| None | 32, for up to 2.25 s |
| A returned site pulls the values of recorded slots that are not due yet | 19 |
| Inherited timeouts unlist a few sites even above `max_excluded`, and such slots raise no action delay | 4, for up to 500 ms |
| No certificate for a slot of the outage once a later one is marked | 3, in which the others had acted just after the cut |

The cut-off sites used to keep their roles, and the action delay rose from 3 to 13 slots. A round from inside the partition
could then end after the heal, and act before the returned sites had its decision.

## Against the release

Means over seeds that no change was tuned on, in runs of 56 to 58 slots. Each cell has 1fb2fd03 first.

| Scenario | Seeds | Slowest shed, ms | Valid, % | Slots over budget, in all |
|---|--:|---|---|---|
| `hurricane` | 8 | 1,354; 1,203 | 92.8; 93.9 | 2; 1 |
| `combined` | 8 | 1,375; 1,375 | 86.5; **84.9** | 2; **19** |
| `zone-lte` | 3 | 833; 833 | 92.5; 92.4 | 0; 0 |
| `reroute` | 3 | 333; **417** | 99.4; 98.8 | 0; 0 |
| `tiered` | 3 | 551; 500 | 73.3; 72.3 | 0; 0 |
| `narrow` | 3 | 750; 573 | 100; 100 | 0; 0 |
| `cellular` | 3 | 833; **1,000** | 81.1; 84.0 | 0; 0 |

In `cellular`, three late marks without a crash raise the action delay from 2 to 4. The release does so in slots 39 to 70,
and this version in slots 22 to 46. In the one traced run, two of the three were in the warm-up.

The whole `metro-core` met its targets on ten new seeds: at least 99.1% valid, outputs that differ for at most 182 ms, a
slowest shed of 1,250 ms, and at most 3 slots over budget. `national` shed within 750 ms on six.

## What is left

- The bound holds for failures, not for slowness. When 250 links slow down at once, aggregators and heads report in several
  batches, and answers to polls arrive late. The certifiers of two traced `combined` runs were sent 138 datagrams.
- All three certifiers delegate the same ranges. An aggregator could report to all of them.
- After 40% of the sites die, the first changes act over a broken tree, and outputs differ for up to 453 ms. The release
  has up to 318 ms.
- The short `metro-core` test holds only on most seeds. Its own reaches exactly the budget of 160, and seeds 1 to 6 reach 203,
  159, 244, 160, 159 and 158. A head then receives the votes and acknowledgements of two or more slots at once, or 65 to 100
  pulls beside its duties. At 2d3ac97f the test's seed reached 182, with 85 single bypass acknowledgements of two rounds.
