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
