# S6: controllers stay fenced after the faults end

**Found by** the campaign, in 15 seeds. A model tester of the core added N15: 32 blocks and unblocks fence a cluster on declared links of 96 kbit/s.
S6 is **partly fixed**; [stall-rules.md](../stall-rules.md) lists what is left. All runs here are simulated.

| Cause | Seeds | Fix | Test |
|---|---|---|---|
| On the slowest schedules a draft is due after its slot has ended, so every draft was dropped as overdue. The roster kept a slowdown that had long ended | 9600748, 5005163 | A draft is overdue only once the coordinators stop taking drafts | `TestRosterIsDraftedOnTheSlowestLinks` |
| Clock probes overloaded the acceptors | 5011825 | See [S5](s5-cluster-never-starts.md) | |
| A stall used the timeouts of the declared links, although the roster recorded 64 kbit/s | 9501923 | It keeps the recorded timing in two of three phases. Failures fell from 8 of 12 seeds to 1 | None of its own |
| A controller that had missed the roster of a slower schedule dropped all later decisions as too old | 5014078, 7200742 | Without a recent roster, slots stay active for 23 slots. Failures fell from 5 of 24 runs to none | `TestControllerWithoutARecentRosterAcceptsTheDecisionsOfTheSlowestSchedule` |
| Three controllers lacked the decided roster, and pulled it only from each other, because their outdated one preferred nobody else | A variant of 3617 | Such pulls also go to any acceptor | `TestMissingRosterIsAlsoPulledFromAcceptorsThatTheOutdatedOneUnlists` |
| With over 85% of the acceptors on narrow links, the roster treated all links as narrow, although only the fast ones could coordinate | A variant of 5000651 | Five fast acceptors keep the roles. With 62 of 72 links at 64 kbit/s, outputs were valid for 57% of the time instead of 9%; one traced recovery took 48 s | `TestFewFastLinksKeepTheRolesThatTheNarrowOnesCannotCarry` |
| The only fast links were outside the committee, and did not vote on the rate | 5000651 | They vote against a rate at which nobody can coordinate. Valid outputs in the last 100 slots rose from 6% to over 91% on 6 seeds | `TestFastLinksOutsideTheCommitteeEndASlowdownUnderWhichNobodyCanCoordinate` |
| The frames of narrow acceptors verified their own clocks, but were too wide for the smaller bounds of fast dependents | 5000651 | An acceptor leaves a margin of its own hop, and reads again every 8 s until its frame has that. Failures fell from 7 of 16 seeds to none | `fast-links-outside-the-committee` |
| With t dead, a stall kept the slow timing of a roster whose slowdown had long ended | 14000144 | A controller that measures the recovery of its rate uses the declared timing. Failures fell from 5 of 12 seeds to 1 | `TestStallDropsTheNarrowTimingOnceTheRateHasRecovered` |
| The only fast links shared one trunk, whose limit the ring ignored. Sites that had not measured their rates counted as fast, and a stall reset the roster that named the fast ones | 14000499 | The trunk limits the ring's budget, only a request makes a link fast, and a stall keeps such a roster. Valid outputs rose from 1% to between 16 and 36%: **it still fails** | `TestTrunkLimitsTheBudgetOfARingInOneZone`, `TestOnlyTheLinksThatRequestItBecomeFastWhereNobodyCanCoordinate` |
| A certifier on a narrow link repeated a long draft in every slot. Its queue then dropped the pulls of the newer roster, for 60 s | 12001371 | It repeats nothing behind a backlog, or after a decision that names a newer roster | `TestDraftIsNotRepeatedBehindABacklogOrAfterAnUnknownRoster` |
| Datagrams over the budget counted as loss. Lossy links gave up their roles, which exhausted the budgets of the others | 11001141, 11003957 | No loss is counted while congestion has added over two slots. Failures of 11001141 fell from 4 of 14 seeds to none. Giving roles to lossy links instead left 5 | `TestLossesUnderExhaustedBudgetsDoNotMakeALinkLossy` |
| 85 links with a budget of 64 served 676 narrow ones. That did not count as tight, so every late slot caused 2,000 pulls | 12001491 | A ring with a budget under 8 datagrams per member is tight, unless the action delay is 1. Most sites then stay armed, but **it still fails** | `TestFewGoodLinksThatServeManyNarrowOnesHaveATightBudget` |
| A backlog caused the traffic that kept it growing, and each stall broke all leases | 5009488, 1897, 6001110 | See [skipped slots](../skipped-slots.md) | |
| On tight links, long values make each slot take over 250 ms. Decisions fall behind until a stall skips slots. No slot is marked, and without a census the values stay long | 9600619, N15 | While 12 of the last 96 marks are late, the action delay rises, and a stall begins as much later. It falls by one in 16 slots without a late mark | `TestActionDelayRisesWhileMarksOnTightLinksStayLate` |

## The rising action delay

Share of the time with a valid output, and the mean action delay in slots, over 200 slots and 3 seeds:

| Network | Before | After |
|---|---|---|
| 150 controllers, 128 kbit/s, an emergency with k = 4 | 0%, 3 | 73%, 11 |
| N15 | 4%, 5 | 46%, 14 |
| 250 controllers, 128 kbit/s, budget 32, 2% loss | 82%, 2 | 93%, 5 |
| 250 controllers, 64 kbit/s | 96%, 4 | 99%, 6 |
| 200 controllers, 128 kbit/s, 2% loss | 98%, 2 | 99.7%, 6 |
| 5013848 | 87%, 7 | 95%, 13 |
| 9501923 | 99%, 7 | **91%**, 9 |
| 7 of 15 dead, 64 kbit/s | 51%, 7 | 60%, 14 |

**Cost:** on such links a request can take up to 3.75 s to act, a fall is as much later, and a stall fences for longer. Links with a budget of 64 or more are not affected.

| Also tried | Result |
|---|---|
| Raising it after 3 late marks | One outage left 64 kbit/s at a delay of 11 |
| A gather beside the late chain, so that no slot is skipped | The emergency rose to 83%, but N15 fell to 21% |

N15 exceeded what the links carry, and needed [a shorter state](n15-long-state-disarms-cluster.md).

## Later causes

[Recovery fenced single sites](s6-recovery-fills-narrow-links.md) on narrow links, and [no slot was timely](s6-round-trip-longer-than-a-slot.md) on very long ones.

The [stride](../stride.md#what-is-left) has the later state.

## A quorum that cannot coordinate

In 14000499, 83 of 93 links have an undeclared 64 kbit/s, and the other ten share one trunk. The earlier guess was that an instance takes too long.
It takes 300 ms, once the roster names the fast links. Three things destroyed that roster:

1. Such instances fit a shorter stride, so it fell. The trunk then overflowed within 2 s, before a draft could raise it again.
2. A request for a delay omitted a rate that the slowdown of all links covered. The draft that lowered that slowdown so recorded about 30 narrow links as fast.
3. The initial roster of a stall dropped all entries, and so counted every link as fast.

| Rules, on 24 seeds | Failed | Valid outputs |
|---|--:|--:|
| Before | 12 | 39% |
| A minimum stride from the ring's budget | 15 | 42% |
| A stride of 4 | 3 | 52% |
| Also the rate in each request | 0 | 55% |
| **Also the committee's rate in the initial roster** (40 seeds) | 0 | 58% |
| Instead of the last, a stall keeps the roster | 0 | 62% |

The last variant would stall for good if the fast links had failed. **Cost:** such a cluster runs one instance per second, even if its fast links could carry more.
The stride follows the time of a round on the narrow link, so a small committee keeps a shorter one.
