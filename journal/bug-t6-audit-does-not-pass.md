# T6: the audit does not pass (partly fixed)

- **Found by** a model's review of the evidence.
- **Symptom:** on 1,000 processes, one count differed from the kernel's, and timing checks failed. On 25, timing checks failed in some runs. CI did not run the audit.
- **Test:** `scripts/audit.sh --omit-round-checks`. The upgrade tests are in CI, but the audit is not.

| Failure | Cause |
|---|---|
| One count differed from the kernel's | [R2](bug-r2-deferred-datagrams-miscounted.md), fixed |
| `minority-vote`: a decision 4.4 s after the repair, on 1,000 processes | [N280](bug-n280-acceptors-share-no-round.md), fixed |
| `kill-cluster-partial`: 12 of 1,000 sites live after 2.07 s | Probably [N281](bug-n281-slow-reads-after-a-staggered-start.md), fixed |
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

The late sites become live in the middle of a slot, which suggests a clock frame that the lag has made too wide. That is not confirmed. Without lag, 300 simulated runs of `kill-cluster-partial` took at most 1.5 s.
The datagram may have left in the 0.5 ms between the audit's last read and the boundary. That is not confirmed either, so an error like R2 is not excluded.
The audit measures its own timers, and a round crosses several processes, so lag may explain the failed rounds too. These failures occur by chance, so they have no expected failure.

| Option | Why not |
|---|---|
| Add 10 ms to the measured lag | The eight checks were then reported as run, but could not fail |
| Keep them in CI | A chance failure would block every change |

CI's random campaign still has at most 40 controllers. Larger clusters run there only as fixed scenarios.

## On 1,000 processes

At 6001e02, one run of all steps with seed 7301 on an idle host found no wrong decision, mark, count or output. Besides the two failures above, 19 slots lacked complete counts, and timing checks failed during host lag.

After the fixes, only those two steps were run again, twice each, on 20 cores that other work also used. `minority-vote` took 1.32 and 1.41 s. `kill-cluster-partial` **failed**, at 4.1 s and at 43 s, under a host lag of 0.2 to 1 s.
That run also failed `history-filled` and `durability`. The slot that was inspected was first closed only as the run ended, 89 s after its start. So it shows nothing about an idle host.
