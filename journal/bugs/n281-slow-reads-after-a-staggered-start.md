# N281: horizon reads are slow after a staggered start (fixed)

- **Found by** simulating the audit's step `kill-cluster-partial`, in which 12 of 1,000 processes had missed the limit of 2 s ([T6](t6-audit-does-not-pass.md)). That run's record is not kept, so its own cause is not known.
- **Symptom:** all controllers restart over 3 s or more, and t acceptors stay down. Service returns up to 3.9 s after the last start.
- **Causes**, each traced:
  1. An acceptor's own read times out after 3 s, and starts again behind its dependents' probes. It then renewed only the samples that were too old for the first of those, but could answer none without its own frame. So it waited for their timeouts.
  2. The outage raises the backoff, which spaced the probes of a read by 22 ms instead of 2 ms.
  3. For the same reason, a dependent lost 500 ms on each dead acceptor, even after decisions had resumed. It was then unlisted, which costs another second.
- **Fix:** a search for the own frame sets the age of the samples. A horizon read ignores the backoff while its round trips are on time. So do a restarted dependent's first 8 probes while slots are decided.
- **Cost:** the same probes come sooner, and at most 8 more from each dependent.
- **Test:** `TestAllAreLiveInTimeAfterAStaggeredRestart`, and one for each cause in `clocksync/outage_test.go`.

The table has the longest time from the last start until all are live, for 200 simulated controllers with t = 30.

| Fixes | Starts over 3 s | Over 6 s | Seeds |
|---|--:|--:|--:|
| None | 3.9 s | 3.4 s | 16 |
| 2, for an acceptor's own read only | 3.9 s | 3.4 s | 16 |
| That and 1 | 1.8 s | 2.4 s | 40 |
| 1, and 2 for the dependents' reads too | 1.8 s | 2.1 s | 40 |
| All | 1.65 s | 1.4 s | 40 |

The three middle rows also reset a dependent's count of unanswered probes at the end of a stall. That helped in 1 of 16 runs of 1,000, because the backoff's level stayed, and the third fix replaced it.
A dependent chooses acceptors at random, so a rare one can still miss the limit.
