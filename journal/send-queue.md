# A paced send queue with priorities

All figures are simulated.

## Problem

A link's queue is first in, first out. On 64 kbit/s, votes and clock probes waited behind repairs, and messages of decided slots were still transmitted (N276).
Six rules worked around that or around the budget: unsent reports, withheld proposals, withheld verdicts, a verdict's wait for an offer, a draft's wait for budget, and its wait for an idle link.

## Design

Datagrams wait in the outbox (`step/outbox.go`, `transport/pacer.go`), and those rules are gone.

- The order is offers, clock probes, rounds and decisions, knowledge and repairs, and background traffic.
- A new message replaces a waiting one that it supersedes, or else shares a waiting datagram to the same receiver.
- A decision removes the waiting messages of its rounds.
- The link holds at most 4 ms of datagrams if one takes 2 ms or more, and else 62 ms. So the reference link needs no further timers.
- A datagram is counted and charged in the slot in which it leaves.

## Options

N276's scenario, six seeds, before per-site bounds made its values longer:

| Variant | No recovery | Valid, % | Median decision, ms |
|---|--:|--:|--:|
| Before | 5 | 87.8 | 1,820 |
| Queue only around offers and beyond the budget | 0 | 100 | 732 |
| Paced at 20 ms | 0 | 100 | 721 |
| The same, with one priority for rounds and knowledge | 0 | 100 | 810 |
| **Paced at 4 ms** | **0** | **100** | **558** |

With the longer values, instances take over a slot. The queue alone then raised validity from 56 to 69%, and no run recovered. With the stride too, 20 of 20 runs are always valid.
In those overloaded runs, disabling replacement or the removal of obsolete messages did no harm, so neither has a measured gain of its own.
300 sites decide in 206 ms on 256 kbit/s with and without the queue, and in 353 instead of 358 ms on 128 kbit/s.

## What failed

- **One expiry for all messages,** after a slot, dropped the end of each proposal to 61 acceptors on 64 kbit/s. 2 of 10 runs never recovered. Such broadcasts now wait four slots, and 20 of 20 recover.
- **Keeping the reports of earlier rounds** lowered validity on budgets of 16 (N246) from 95 to 89% in 60 runs. A new report now removes them, which gave 93% against 94% before, in about 80 runs. So the queue does not help N246. With the stride it is 96.5%.
- No sender knows a receiver's total. T2 remains in 12 of 30 runs, and T4 in about two slots per run.
