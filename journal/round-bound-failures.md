# Failures of the round bound in the campaign

About 3 in 1,000 campaign runs broke promise 3: a slot took more than f+2 rounds although no datagram was lost or late.
Nearly all had fewer than 70 controllers, so that one controller holds several roles. All figures are simulated. The checker was not changed.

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

## Causes that remain

Each delays a slot, and none splits one.

- The backoff trades rounds for load. A stride skips round numbers, and a drained or abandoned slot is left to recovery. Both can outlast the
  2 s that the checker allows after a fault.
- After a narrow link has recovered, its send limit still withholds reports and drafts. Three coordinators can then propose three rosters.
- With n < 3f, most sets of three coordinators have two members that are dead or may not act yet.
- On declared links of 64 kbit/s, the cluster's own queues exceed 100 ms. The checker does not count that as late.
- A few acceptors that get the previous roster late promise round 1. With nearly t controllers down, the prepared ballot then lacks a quorum.

## Two waits that added up

Two changes each let round 1's coordinators wait longer for offers: a hop more before a refusal, and a grace after the last report. Together they made a gathered round 1 miss its window.
After a chain of nine crashes (40 controllers, 25 ms, six seeds) the slowest later slot took 510 to 604 ms; with either change switched off it took 389 to 406. The hop now counts from the scheduled deadline.
