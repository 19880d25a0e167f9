# Failures of the round bound in the campaign

About 3 in 1,000 campaign runs broke promise 3: a slot took more than f+2 rounds although no datagram was lost or late.
Nearly all had fewer than 70 controllers, so that one controller holds several roles. All figures are simulated. The checker changed only in the third pass.

Such failures are too rare to compare variants on fresh runs. So 29 failed scenarios were rerun with 8 seeds each, and fresh runs served only as a final check.

## Causes that are fixed

| Cause | Change | Failures in 232 runs |
|---|---|---|
| | None | 74 |
| An acceptor ended round 1 while matching proposals were under way. Its own proposal crosses no link, a refusal waits one more hop for a silent head, and clocks differ. With a bare quorum, one such acceptor costs a round | `awaitMatch` allows for all three | 58 |
| After a late slot, some acceptors had promised while the others still held their promises for the prepared ballot. No ballot had a quorum, and the round numbers advanced with the clock | A held acceptor that receives a promise as a coordinator promises too | 54 |
| In a small cluster the rotation wraps around, and all three receivers of a round's votes were dead | The votes go to the round's proposers too. In the same step, the held acceptor joins the reported round instead of its own | 40 |

With an independent change to the hops of small clusters, the three together took 73 failures to 31. In about 1,300 fresh runs of up to 9 controllers,
they took 6 failures to 2. The latencies of `coordinator-chain`, `two-coordinators` and `crash-every-slot` changed by at most 0.1 ms.

A fourth cause needed no fault. With 66 controllers on 512 kbit/s and large values, round 2 started before the decision had spread. The repeated
votes queued ahead of the decision at round 3's coordinators, which decided from them. A vote is now repeated only once the decision is
overdue, counted from the proposal's arrival. That took 6 failures in 7 seeds to none.

## Tried without gain

| Variant | Failures |
|---|---|
| Defer a promise until the last attempt can have ended, instead of skipping the round | 40 to 41 of 232; 52 to 48 of 208 runs with crashes |
| Let proposals and reports exceed the send limit by half, within the declared budget | 31 to 34 of 232 |
| Start the rounds of a drained slot when the stall ends | 31 to 34 of 232 |
| No round stride before 8 late slots | 48 to 51 of 208: it fixes links of 100 ms, and breaks those of 64 kbit/s |
| A certifier does not propose a draft that its budget kept from the other coordinators | 52 to 52 of 208 |
| A send limit of at least 32 | 35 to 28 of 100. Not adopted, because its effect on links that stay narrow was not measured |

No trace that was read showed adoption or the larger quorum after restarts as the cause, although both were suspected.

## Two waits that added up

Two changes each let round 1's coordinators wait longer for offers: a hop more before a refusal, and a grace after the last report. Together they made a gathered round 1 miss its window.
After a chain of nine crashes (40 controllers, 25 ms, six seeds) the slowest later slot took 510 to 604 ms; with either change switched off it took 389 to 406. The hop now counts from the scheduled deadline.

## The second pass

At fddebe7, about 1 campaign run in 1,000 still failed. Traces of 36 such runs showed these causes.

| Runs | Cause |
|--:|---|
| 12 | After an overload or outage on slow links: the drain interval, a backlog, a stale schedule or send limit |
| 6 | Crashes on slow or long links: skipped round numbers, windows that were nearly over, slots left to recovery |
| 6 | Long values: the heads reproposed to all acceptors just before the quorum arrived, and the decision queued behind that |
| 5 | With few preferred controllers, rounds 1 to 3 had the same dead coordinators |
| 3 | A restarted acceptor had not caught up, so the quorum needed one that was down |
| 2 | Some acceptors promised round 1 while the prepared ballot was under way |
| 2 | A clock frame that was wide or wrong |

Variants were compared on generated sets of up to 24 controllers. **Crashes** kills controllers for up to 8 s on lossless links of 64 to 1,000 kbit/s and up to 100 ms.
**Overloads** slows links to 64 kbit/s or 100 ms for 12 to 20 s. **Permanent** kills t coordinators for good on mixed links, which the campaign never does.
The first two rows are runs that no variant was chosen on. The last column includes other changes of the same hour.

| | fddebe7 | After |
|---|--:|--:|
| Crashes, 600 runs: over the bound | 36 | 12 |
| Overloads, 200 runs | 19 | 9 |
| The 36 failures and one marginal run, 4 seeds each | 73 | 17 |
| Permanent, 300 runs: valid less than half of the time | 40 | 15 |

### Rounds that count attempts

Round numbers followed the clock. A slot that waited for its predecessor, or ran under the backoff, lost numbers without any attempt. Now an acceptor's timeouts
count from the event that let the slot start. The clock had also kept the acceptors in one round, and most of the work went into replacing that.

| Change | Gain by itself |
|---|---|
| Propagation delay that the schedule knows does not count as slow links | Crashes on slow links: 82 to 48 of 880 |
| No drain interval, presumption or abandonment | Overloads: 28 to 19 of 250 |
| Timeouts from the slot's actual start, and a backlog is skipped | Overloads: 19 to 9 or 11 of 250. Crashes: 47 to 37 |
| The wait for a match counts from the previous decision | 58 to 49 of the 335 hardest crash runs |
| Fixed limits on the wait for the previous slot, and a shorter wait where all slots gather | 68 to 57, and later 50 to 48, of the same |
| Reproposals allow for the value's size, and leave at the link's rate | 37 controllers at 512 kbit/s: 8 to 0 of 12, together with other changes |
| Round 1's coordinators repeat a new roster when the decision is overdue | t crashes among 28 to 60: 5 to 0 of 450 |
| Later rounds take unused, slow and unlisted candidates | Permanent: 40 to 23 of 300, with the changes above |
| Later rounds may decide a draft once round 1 has failed twice in a row | Permanent: 23 to 18, but 17 to 24 runs over the bound: a draft that only one of two live coordinators has costs a round |

With the drain interval, narrow links near their capacity were valid 80.0% of the time, and without it 80.0%. Two other modes had to return. Abandonment keeps the rounds of overtaken
slots off such links. Without the presumption, clusters in which half of the acceptors move to 100 ms were valid 56% of the time instead of 63%.

### What failed

| Variant | Result |
|---|---|
| A timeout counts from the acceptor's own last report | No gain: acceptors that saw an unmatched proposal stayed a round ahead |
| A hop more for rounds behind the schedule | Acceptors on both sides of that test drifted apart. Any local yes-or-no test in a timeout did that |
| No limit on the wait for the previous slot | The lag reached 12 slots. Overloads: 24 and 31 of 250 |
| No stretch of the rounds, with numbers from the clock | Undeclared 64 kbit/s was valid 88% of the time instead of 97% |
| A stretch of at most 600 ms in all; abandonment after one late slot | Overloads: 15 and 17 of 250, against 8 |
| A coordinator without a quorum calls the silent acceptors | 65 to 57 of 335, which fixed limits gave without a new message |
| A slot waits for the previous one's next timeout, however many it has had | The slot after a chain of crashes missed its deadline |
| Votes may start 250 ms before the slot instead of 125, for wide frames | It fixed the runs concerned, but a restart took a slot longer and two restart tests failed |
| The checker excuses slots behind an open one | Not tried: it would have hidden most of the causes above |

Counting equal votes of the prepared and the gathered ballot together would end the splits of round 1. It changes the safety argument for about 1 run in 15,000, and was not built.

## The third pass

At b365cec, 11 of 28,340 campaign runs exceeded the bound. About 30 failures of three campaigns were traced.

### Premises that the checker had not tested

| Premise | Rule | Limit |
|---|---|---|
| Datagrams are on time | One that spends over 150 ms in a link's queue is late | Only within 10 s of the start or end of a fault |
| At most t are down | A restarted controller is down through its floor, L+1 slots after its first lease. The earlier 1 s covered only L ≤ 3 | L ≤ 15 |
| | An acceptor that has decided no output since its floor cannot complete a bare majority | Only without slack, while t acceptors are down |

They took 31 failed scenarios, with 6 seeds each, from 35 failures to 17; only the 17 scenarios that had failed were rerun.
The rules came together with the first row below.

### Changes

**Hard** is 73 runs with crashes that had failed or were valid less than 90% of the time. Gains of one or two runs are within the noise; those changes rest on their traces.

| Cause | Change | Gain by itself |
|---|---|---|
| With the fast sites dead, slow ones coordinated or completed the quorum under the fast ones' timeouts | If too few fast links are listed, the ring and the timing follow the listed ones. The tree's positions stay | Permanent: valid 93.0% to 93.7%; four runs from 14-38% to 72-82% |
| Small budgets left the ring even if t crashes then left one coordinator | They leave only if t and a full set remain | Hard, 3 seeds: 84 to 65 of 219 |
| On long links, a gather waited again for a dead head's offer, and took 267 ms. Every slot then started at its limit, and made the previous one late, for good | Only reports on schedule prolong that wait. Every fourth slot has an earlier limit | Three controllers, one dead: valid 64% to 99.9% by the first, and to 98.5% by the second |
| A faster roster ended round 1 while others still followed the slower one | Round 1 follows the slowest of the last four rosters, which replaces a special case | With the other changes, 5 of 8 seeds of `faster-schedule-in-a-slot` to none |
| A frame from a slow link delayed proposals after the roster had recovered | It is renewed when the link's own measurement recovers | 1 of 24 to none; 3 to 2 of 96 |
| The budget kept each certifier's draft from the other coordinators | The draft waits for the next slot's budget | Two scenarios: 5 to 1 of 48. Crashes: 9 to 11 of 600 |
| With two listed coordinators, a returning site's raise reached only one | They wait until the collection's deadline | Not reproduced on new seeds |
| After t crashes, random peers did not include the only holder of a decision | A proposal of the next slot names a holder | Not measured alone |

| | 1b303b9 | After, with the checker's rules and other changes of that hour |
|---|--:|--:|
| Crashes, 600 runs: over the bound | 12 | 11 |
| Overloads, 200 runs | 8 | 4 |
| Permanent, 300 runs: over the bound | 16 | 7 |
| Permanent: valid less than half of the time | 16 | 4 |
| The worst 49 of those over 300 slots: mean valid time | 63% | 93% |

The larger ring has a cost. In a small cluster, more slow links coordinate without any fault. With t+2 members in place of t+1, Permanent went from 17 to 10 runs over the bound, but Crashes from 8 to 11.

| Tried without a clear gain | Hard, 4 seeds |
|---|---|
| Three more open slots keep their rounds on fast links | 96 to 93 of 292 |
| A coordinator waits a hop for the predecessor's decision | 96 to 96 |
| Reports and proposals that the budget refused are sent in the next slot | 96 to 92 |
| A slot waits past its limit for any timely vote, not only a prepared one | 84 to 85 of 219 |

## Causes that remain

Each delays a slot, and none splits one.

- With nearly t crashes on 64 kbit/s, on long links or at a budget of 32, each slot takes two or three slots until the roster shows the crashes. The backlog is left to recovery.
- After an overload, a schedule with L = 15 lasts longer than the checker's 2 s, and its slots are skipped or take over 1.5 s.
- With t fast sites dead and most others on undeclared 64 or 128 kbit/s, slots are too late for a draft, so the dead can stay listed. Two of the 49 runs stayed valid less than 12% of the time.
- Seen once each: coordinators with three different values after a change of the configuration; two live coordinators of round 2 with different drafts; promises of round 1 beside a prepared ballot.
