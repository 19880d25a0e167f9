# Overload on tight links

All figures are simulated. At fddebe7, about 40 of 152 failing campaign runs never returned to service or exceeded a budget. Nearly all had 64 kbit/s or a budget of 32 on most links.

## What sustained the overload

| Cause | Evidence | Change |
|---|---|---|
| The schedule assumed 26 bytes, but a value names up to 2k changing requests | Votes of 75 to 130 bytes; every timeout expired in every slot | The queue of each hop is four such datagrams, wherever roles overlap |
| Several open slots gathered at once | 300 reports and as many drops per slot among 31 controllers | Only the first open slot gathers |
| A chain of prepared ballots took 250 ms per slot, and stayed 7 slots behind | Pulls, timeouts and drafts used the rest of the links | A stall begins 4 slots after the scheduled decision, not 4+L after the start |
| No probe found an empty queue | Clocks unverified on declared links | The clock bound includes half of the queue |
| A few fast links with a budget of 32 took all roles and pulls | 12 of 60 controllers got 700 pulls per slot | A tight budget counts toward a link's cost |
| Harmless conditions took roles away | 37 of 44 controllers were weak | Under tight budgets, a slow disk or a link that is still as good as the core keeps its roles |
| A narrow majority made all links count as narrow | The fast links lost their roles | Entries instead, up to 85% of the acceptors |
| In a stall, undeclared narrow links got rounds of the declared length | No round was complete | That gather lasts four slots, for the fast acceptors too |

## What each change gained

The figure is the share of valid outputs in the last 20 s. Each set has 25 to 42 runs, so differences of 5 points are noise. The engine changed between the groups of rows.

| Set | Variant | Valid |
|---|---|--:|
| The hardest campaign runs at 64 kbit/s | fddebe7 | 55% |
| | No drain interval | 52% |
| | That, and 3 slots more action delay | 47% |
| | That, and also fewer copies, polls and pulls | 61% |
| | That, and also one gather at a time | 71% |
| | No drain interval, and a queue of 8 typical datagrams per hop | 78% |
| | All of these, with 2 slots more | 90% |
| The same with a budget of 32 | fddebe7 | 86% |
| | Fewer copies, polls and pulls | 85% |
| | That, and one gather at a time | 93% |
| 64 kbit/s, full-length values, an outage and a crash | The changes so far | 69% |
| | An earlier stall | 82% |
| | That, and a coordinator proposes before it forwards the last decision | 91% |
| Half or more of the links fall to 64 kbit/s | The changes so far | 77% |
| | Fast acceptors hold back too | 80% |
| | That, and a gather of four slots | 86% |

These were dropped:

- Sending what the governor had refused in the next slot: 89% against 99.8% with a budget of 32. It moved the overload to the receivers.
- Priority for proposals and votes on the egress: no gain beside the earlier stall, and offers missed their slot.
- Drafts in every fourth slot, and hysteresis for the action delay: 61% against 69% alone, and no gain beside the earlier stall.
- A third path to the next coordinators, no backup offers, no pacer, a longer wait before a reproposal, more action delay, and pulls from all leaves: no gain.

The price is time. With every link at 64 kbit/s, the action delay of a small cluster rose from 4 to 6 slots to 7 to 12.

## Capacity

The old rule counted typical datagrams and 8 more. The new one times the proposals to a quorum, a vote and the decision with full-length values. It also requires
that an acceptor which coordinates has the budget for a report from each acceptor. Of 20,000 networks as the campaign draws them, 1,233 were refused before and 1,237 after.

The sets differ. Of 29 networks near the limit with k = 1, the old rule accepted 6, one of them 41% valid. The new one accepts 10: nine were at least 99% valid, and one 79%.
It still refuses 5 that reached 97%. Of the 42 failing runs that were examined, 11 are now refused; most have t of 13 or more on a budget of 32, or large k on 64 kbit/s.

## The cost check

A backlog ends only if a slot carries the traffic of two, so the limits for a slot without loss could not hold while one was worked off. They now double for that time.
That is weaker than before. A backlog without a start, a fault or a loss before it gets no allowance.

## Still failing

| Focused campaign runs | fddebe7 | After | Now refused |
|---|--:|--:|--:|
| A third or more of the links at 128 kbit/s or less | 17 of 200 | 3 of 185 | 15 |
| A third or more with a budget of 32 or less | 7 of 150 | 1 of 134 | 16 |

- Most of a committee of 25 or more on undeclared 64 kbit/s. A stall takes its roles from the initial roster, so they fall on narrow links. 324 controllers with t = 25 do not start.
- 64 kbit/s close to the limit, with loss or undeclared overhead. Noisy delays change the roster in every slot.
- Six usable links for 56 controllers with a budget of 16: the pulls overload the six.
- A head with a budget of 32 gets 33 or 34 datagrams, from background traffic or from a slot whose votes cross a boundary.
- A slot that a stall skips breaks the round bound, if no datagram was lost.

## Ingress above the budget

| Cause | Campaign seeds | Change |
|---|---|---|
| A spare with a budget of 32 or 64 took over 20 to 25 children from a relay with a larger one | 4535644, 4615662 | A relay's position is sized for the median budget |
| The balancer made the least loaded controllers heads in every slot, so they got the traffic of two | 4560150 | Heads alternate by the parity of their ring index |
| A count kept datagrams from when the clock had been 46 s ahead | 4651689 | A step back clears the later slots' counts |
| A late slot named a later epoch, so its total counted a site that was no member yet | 4630653 | Such a slot has no total |

With the first two changes, ten scenarios with budgets of 32 and delays up to 50 ms failed 0 of 90 runs, against 44. They were selected from failures, so that is no general rate.

These were dropped:

- Reserving a previous head's whole load: relays became heads. 7 of 335 fresh runs exceeded a budget, against 9.
- Alternating heads where every slot gathers: 31 of 45 runs failed, against 30. Reserving the previous coordinators' reports too: 28.
- Sizing relays for the core's budget where that is above the median: the additional relays left no spare.

These remain:

- Every link at 100 ms with a budget of 32, so that every slot gathers (4525419). The reports of two slots, pulls and drafts add up to between 33 and 43 datagrams. With 256 kbit/s, 24 controllers with t = 7 and 30 with t = 6 exceed a budget on every seed.
- Seven controllers with t = 3 and a budget of 32, while an old slot runs a round (4515378).
- Overload that lasts: t = 20 on 128 kbit/s behind a trunk of 2,000 kbit/s (4505808), and t = 13 with most links on undeclared 64 kbit/s (4555263). 4636655 and 4655011 are similar, and pass without a known fix.
- Replication adds 2 to 4 datagrams to many of the excesses. It was not deferred, because the durability of requests depends on its timing.
- Catching up is not paced, so the cost check still doubles two limits during a backlog.
