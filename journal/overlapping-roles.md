# Overlapping roles on small budgets

About 1 campaign run in 430 sent a controller more than its budget in a slot without any fault. All figures here are simulated.

## Causes

A sender's governor limits only its egress. The ingress is the sum over all roles, and nothing computed that sum.

| Controllers, t, budget | Datagrams to the overloaded controller | Cause |
|---|---|---|
| 20, 9, 32 | 9 reports, 5 proposals, 10 acknowledgements, 3 offers, 6 others | Head, acceptor, relay and certifier at once |
| 109, 23, 128, 100 ms | 52 reports, 51 offers, 25 acknowledgements | On long links, a head's reports arrive with the next slot's offers |
| 9, 3, 32, 100 ms | 8 votes, 8 promises, 11 offers, 9 others | The previous slot's head coordinates a gather |
| 4, 1, one of 16 | 8 offers, 3 reports, 6 others | Every ring member has two or three roles |
| 28, 10, 32 | 13 reports, 8 recovery replies, 13 others | The recovery leader is a head |
| 1,000, 3, 128 | 131 fetches | All controllers fetch one missing slot from the committee |

## Decision

`overlay/load.go` models the ingress of each role. These follow from it:

- The heads' fan-out and the spare reports.
- The order of a slot's candidates (`balancer.go`): one without room for its roles swaps with the next that has room. Heads are chosen first and without
  regard to the previous slot, so the other roles can avoid the previous heads without recursion. A ring of idle leaves is not reordered.
- The spare budget of each controller (`schedule/load.go`). It paces recovery and clock reads, steers fetches, and limits the reports of old slots.
- How many open slots run rounds under backoff. With 19 acceptors of budget 32, four open slots exceeded the sum of all budgets, and the drops kept each new slot open.
  Where a gather takes over half a budget, a stale slot is left to recovery (20, 9, 32: 0 of 40 seeds fail, against 2).

Budgets below 24 get no rotating role if enough others remain. Only a sample of a large cluster fetches from the committee. `init` refuses no further network.

| Measure | Before | After |
|---|--:|--:|
| Slots of 400 with a link over budget, no faults: 9, 3, 32, 100 ms | 394 | 1 |
| The same: 28, 10, 32, 256 kbit/s | 82 | 0 |
| Median decision there | 152 ms | 166 ms |
| Median decision: 20, 9, 32 | 61 ms | 79 ms |
| Storm on the reference link, role order alone | 96.5 ms, 3,631 datagrams | The same |
| Valid outputs under campaign faults, limit on open slots alone, mean of 6 seeds: 20, 9, 32, 25 ms | 38% | 76% |
| The same: 9, 3, 32, 100 ms | 65% | 85% |

The first four rows also include other engine changes of the same half hour. Narrower heads make the tree deeper, which is the cost in latency.

## What went wrong

- Narrow heads exposed a wrong deadline. Each position extends its offer deadline by its own queue time, so a relay with six children missed a head with two,
  and the highest request was shed a slot late. The parent's deadline now includes the difference.
- Heads of odd slots that avoid the heads of both adjacent slots: 14 of 96 runs on the hardest networks failed, against 11 without. Dropped.
- Treating a tight budget as a slow link in the backoff: beside the limit on open slots it added collapses (40, 12, 32: two of six seeds below 50% valid, against none). Dropped.
- Skipping every second slot in a collapse was worse (20, 9, 32, 25 ms: 55% valid, against 68%), and three of every four no better.
- Not tried: a ring without relays, which would be too small for t crashes; a stricter `init`, because these networks do fit without faults.

## Open

With a budget of 32 and about 20 acceptors, one gather takes more than half of a coordinator's budget. Slots after a start or an outage, in which
several gathers meet, can still exceed it, and on links of 25 ms the return to service can take 20 s.
Nine controllers at 100 ms have no order in which the model leaves everyone within 32; it is short by 3.
