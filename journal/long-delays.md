# Undeclared delays of up to 400 ms (N270)

All figures are simulated, with 9 controllers, 480 slots, and the delay on all links from slot 10.

## Problem

At 400 ms, a mark takes 4.3 s. A roster could state an action delay of 3.75 s, and a delay of 137 ms. From about 300 ms on, all sites were fenced.

## Changes, in the order in which they were needed

1. A roster ID has a fifth bit for the action delay and for the lookback, from the hash of the transitions, which now has 13 bits. They count only with a stride, so stored IDs keep their meaning.
   A nonlinear code in four bits was rejected, because the lookback must fall by one slot at a time. Congestion still adds only up to 15 slots.
2. A slowdown states up to 440 ms. That replaces the allowances for unrecorded delay of [N169](bugs/n169-long-delay-exceeds-the-clock-bound.md).
3. A dependent's frame is 1.6 s wide, and a certificate expires 500 ms after it is due. Those sites could not mark. Certificates are now usable earlier by the difference.
4. In 1 of 3 runs, the rounds of the stall ended before a horizon's round trip, so no decision recorded the delay. They now allow for the measured delay.
5. Reordering then caused false slowdowns of 440 ms. Above 137 ms, a delay needs six steady round trips, and a link that is not narrow.
6. With one site behind 200 ms, the certificate of a steady slot always missed the next verdict. Heads now wait for it.

| Delay, ms | Valid, % before → after | Action, s before → after |
|---|---|---|
| 100 | 99 → 99 | 2.75 → 2.75 |
| 250 | 92 → 96 | **3.75 → 5.25** |
| 300 | No recovery → 95 | 6.5 |
| 400 | Not run → 93 | 7.75 |

The invalid time is the 5 to 9 s until the delay is recorded. At 300 and 400 ms, 10 of 10 runs recover.

## Costs, and what is left

- At 250 ms the schedule now reserves time for repairs, so action is later.
- With 200 sites at 400 ms, 31 slots leave no time for a poll. Single sites are unlisted after losses, and 1 of 2 runs was disarmed at the final check.
- When the delay ends, one slot takes three rounds (T1). After heavy reordering, a slot stays open for over 1.5 s in 7 of 60 runs, against 3 before.

## Found on the way

- Three coordinators proposed three initial rosters for good: one held the previous roster, one had restarted, and one had seen a decision. 2 of 100 runs stalled, and none since those without the roster agree.
- After a staggered restart with t acceptors dead, the backoff left a certifier few polls, and running sites were unlisted. With full polls, 5 of 41 runs still have a site that is live late (T6), against 5 of 20 without them, and 2 of 20 before the changes above.

## Reordering can look steady

Reordering by up to 2.8 s sometimes gave six round trips within a quarter of the shortest. The false slowdown of 440 ms then kept slots open for seconds after the fault.
Failures of `slowdown-measured-during-reordering`, simulated:

| Round trips | Spread | Failing seeds |
|--:|---|---|
| No long delay is believed (1fb2fd03) | | 0 of 300 |
| 6 | A quarter | 9 of 300 |
| 6 | Also at most 100 ms | 10 of 600 |
| 6 | Also at most 50 ms | 8 of 600 |
| 9 | Also at most 100 ms | 4 of 600 |
| **12, which is the rule** | **Also at most 100 ms** | 2 of 600 |

Seed 230 also fails if no run counts as steady. It and seed 325 remain under T1. The longer run delays the discovery of a real delay, which was not timed.
