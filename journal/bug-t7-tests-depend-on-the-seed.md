# T7: three tests hold only on most seeds

**Found by** a model's review of the tests. All runs here are simulated.

| Test | Cause | Fix | Other seeds that fail |
|---|---|---|---|
| `TestCrashEverySlotActsWithin1500ms` | The children of a crashed relay are polled late, so their answers counted as late acknowledgements. The round then presumed slow links, and postponed the relay's timeout beyond both verdicts | A prompt answer to such a poll does not count | 1 of 72 before, 0 of 72 after |
| `TestRiseIsShedAtOnceOnBusyHosts` | On a busy host a relay forwards several raises, at doubling intervals. The third held one of the three highest requests for 12 ms, and that missed the proposal by 1 ms | The raise that completes the subtree leaves at once | 1 of 36 before, 0 of 24 after |
| `TestLateProposalReachesTheAcceptorsThatAreUp` | Not found. A proposal that the budget cuts short now [continues in the next slot](bug-s5-cluster-never-starts.md), which is the case that it tests | None of its own | 0 of 150 runs, at bdbd3e2 and now |

So few seeds cannot show that the rates have fallen; each cause comes from the trace of the one failure. The second test can still fail if a request loses its first path and is late on the second.

**Tests:** `TestAnswersOfACrashedRelaysChildrenDoNotMakeTheRoundSlow`, `TestRaiseThatCompletesTheSubtreeIsForwardedAtOnce`. Neither fix adds a datagram to a slot on idle hosts.
