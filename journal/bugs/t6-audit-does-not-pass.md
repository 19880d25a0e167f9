# T6: the audit does not pass (partly fixed)

- **Found by** a model's review of the evidence.
- **Symptom:** on 1,000 processes, one count differed from the kernel's, and timing checks failed. On 25, timing checks failed in some runs. CI did not run the audit.
- **Test:** `scripts/audit.sh --omit-round-checks`. CI runs the [safety checks](../audit-in-ci.md).

| Failure | Cause |
|---|---|
| One count differed from the kernel's | [R2](r2-deferred-datagrams-miscounted.md), fixed |
| `minority-vote`: a decision 4.4 s after the repair, on 1,000 processes | [N280](n280-acceptors-share-no-round.md), fixed |
| `kill-cluster-partial`: 12 of 1,000 sites live after 2.07 s | Probably [N281](n281-slow-reads-after-a-staggered-start.md), fixed |
| `restart-time` (2.015 s) and `deadline`, directly after `slow-links` | The audit was wrong |

## Steps after a slow link

The next step began 2.5 s after the repair. In a traced `deadline` miss, the roster kept the slowdown for 4 s, as documented, with an action delay of 3 or 4 and longer rounds.
A first lease starts L+1 slots after the listing, so with L = 5 a restart takes the whole 2 s. The limits are those of the declared links.

A step now begins 2.5 s after the last slowdown has ended, and the new check `slowdown-end` limits that to 10 s. It took at most 4.9 s. **The cost** is that no step crashes a controller while the schedule is slow.
Recording a recovery at once was not tried: it would still take about 2 s, and each change rebuilds every tree.

## What is left

The small audit ran 21 times, with eight clusters on 6 cores that other work also used, and up to 154 ms of host lag. Nine runs preceded N280 and N281. No run had an idle host.

| Checks | Result | Longest time, and the limit |
|---|---|---|
| `repair-time` | Failed three times, all in the last two runs, at 47 to 83 ms of lag | 2.07 to 2.22 of 2 s, and 1.998 s in the other runs. With two clusters on those cores, 1.42 s in 53 repairs |
| The eight that need each round on time | 11 slots failed below 10 ms of lag, 8 of them `highest`. One `deadline` miss followed a slowdown, for which the audit had not yet waited | |
| `counts-kernel` | In one run, at 19 ms of lag, one datagram was counted a slot earlier than by the kernel | |
| `restart-time` | Passed | 0.65 of 1 s, and 1.60 of 2 s |
| `stragglers`, `quorum-decides`, `change-time` | Passed | 2.05 of 4 s, 0.64 of 2 s, 10.1 of 30 s |
| All others | Passed | |

The count is probably [N391](n391-audit-misses-a-slots-last-datagrams.md), an error of the audit. Without lag, 300 simulated runs of `kill-cluster-partial` took at most 1.5 s.

**The late sites wait for a safety rule:** no site is live until a frame proves its clock to be within the bound, and the host's lag widens every frame. In 14 of 16 traced misses, the site was live at its first narrow frame.
[N390](n390-late-replies-inflate-the-backoff.md) prolonged that wait. The backoff still doubles with each wide frame, because congestion has the same symptom.
`TestKnownIssueBusyHostDelaysClockVerification` shows that: with a host delay of up to 100 ms, 1 of 40 simulated seeds takes 2.1 s.

Eight clusters that only restarted, on 5 cores of a loaded host, missed `repair-time` in 25 of 52 repairs before that fix and in 21 of 52 after it. The other load differed, so this shows no gain.
In the second run, single processes took 1.4 s to start, and first marks were often late too.
Of two small audits after both fixes, one had a single inconclusive miss of `repair-time`. The other ran at a load average of 130 on 32 cores, with up to 1.4 s of lag, and failed in every shard.
Besides timing checks, it failed `record-complete`, `disarmed` and `undeliverable`, and `validity` for one decision of 0 kW without a recorded request. These were [traced later](../audit-in-ci.md).

The audit measures its own timers, and a round crosses several processes, so lag may explain the failed rounds too. Those occur by chance, so they have no expected failure.

| Option | Why not |
|---|---|
| Add 10 ms to the measured lag | The eight checks were then reported as run, but could not fail |
| Keep them in CI | A chance failure would block every change |

CI's random campaign still has at most 40 controllers. Larger clusters run there only as fixed scenarios.

## On 1,000 processes

At 6001e02, one run of all steps with seed 7301 on an idle host found no wrong decision, mark, count or output. Besides the two failures above, 19 slots lacked complete counts, and timing checks failed during host lag.

After the fixes, only those two steps were run again, twice each, on 20 cores that other work also used. `minority-vote` took 1.32 and 1.41 s. `kill-cluster-partial` **failed**, at 4.1 s and at 43 s, under a host lag of 0.2 to 1 s.
That run also failed `history-filled` and `durability`. The slot that was inspected was first closed only as the run ended, 89 s after its start. So it shows nothing about an idle host.

In `blackout` on 1,000 processes, restarted sites were live after 4.0 to 8.7 s, against 2.6 to 3.0 s on bdbd3e2. That is not traced. The simulator shows no difference:
with seeds 5 to 8, both bdbd3e2 and d76d5ac7 are live after 0.95 s, and in service after 1.32 to 1.42 s.
