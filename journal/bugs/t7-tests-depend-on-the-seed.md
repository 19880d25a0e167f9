# T7: three tests hold only on most seeds

**Found by** a model's review of the tests. All runs here are simulated.

| Test | Cause | Fix | Other seeds that fail |
|---|---|---|---|
| `TestCrashEverySlotActsWithin1500ms` | The children of a crashed relay are polled late, so their answers counted as late acknowledgements. The round then presumed slow links, and postponed the relay's timeout beyond both verdicts | A prompt answer to such a poll does not count | 1 of 72 before, 0 of 72 after |
| `TestRiseIsShedAtOnceOnBusyHosts` | On a busy host a relay forwards several raises, at doubling intervals. The third held one of the three highest requests for 12 ms, and that missed the proposal by 1 ms | The raise that completes the subtree leaves at once | 1 of 36 before, 0 of 24 after |
| `TestLateProposalReachesTheAcceptorsThatAreUp` | Not found. A proposal that the budget cuts short now [continues in the next slot](s5-cluster-never-starts.md), which is the case that it tests | None of its own | 0 of 150 runs, at bdbd3e2 and now |

So few seeds cannot show that the rates have fallen; each cause comes from the trace of the one failure. The second test can still fail if a request loses its first path and is late on the second.

**Tests:** `TestAnswersOfACrashedRelaysChildrenDoNotMakeTheRoundSlow`, `TestRaiseThatCompletesTheSubtreeIsForwardedAtOnce`.

**Cost,** derived from the fixes: neither adds a datagram to a slot on idle hosts.

## At f14e052

A model reviewer ran each test with 101 to 120 added to its seed. The last two passed 20 of 20 times. **`TestCrashEverySlotActsWithin1500ms` failed 3 times,** about as often as when T7 was found. The checker found no violation.

| Seed | Slowest action | Trace |
|---|--:|---|
| 105 | 1,750 ms | Slots 77 and 78 were decided after 531 and 500 ms, instead of 281. In slot 77, three of five coordinators proposed, with two values. Both verdicts left without a certificate, so everybody acted with slot 79 |
| 116 | 1,536 ms | Nobody applied slot 49 by itself. Eight controllers then applied slot 50 only 281 to 286 ms after it was due. The one that was traced got no verdict from its relay in time, and both peers that it asked lacked it too |
| 119 | 1,588 ms | Nobody applied slot 50 by itself. One controller then applied slot 51 only 338 ms after it was due: it missed that verdict, and its first two pulls were lost |

The action delay is 1,250 ms, so the limit allows for one certificate that misses its verdict, which is common in this scenario. Each failure adds a second delay to that.

## No regression, and three attempts

Another model reviewer ran seeds 101 to 220. 0ed3447 fails on 4, with the same two kinds of delay, and 46f8517 on 7. Chance explains that difference, and the 0 of 72 above.

These links leave time for only one attempt to pull a verdict. The figures are for seeds 101 to 160; the last column compares seeds 116, 119 and 126.

| Variant | Failed seeds | Datagrams |
|---|--:|--:|
| Unchanged | 4 | |
| Pull at once when the next slot's verdict arrives | 4 | The same |
| Pull one round trip sooner, unless the slot is steady | 2 | +12% |
| Ask four peers instead of two in the only attempt, unless budgets are tight | 1 | +2% |

With four peers, 2 of all 120 seeds fail. Both take 1,750 ms, and one is seed 105: no pull helps if two verdicts lack a certificate.
That variant is worth finishing. It is not in the code, because the cost bounds and the other scenarios were not run with it.
A longer action delay would give the certificates more time, but delay every action.

`TestKnownIssueCrashEverySlotActsLate` adds the three lost datagrams of seed 119 to each slot. 6 of 8 seeds then fail, and it stops at the first of at most 10.

## Closed by a shorter schedule

These links now have an action time of 997 ms, so the same two further slots would end at 1,500 ms. The repair is unchanged.
With the added losses, seeds 1 to 10 stay within the limit, and seeds 11 to 30 take at most 1,247 ms.
The test is now `TestCrashInEverySlotActsInTimeDespiteLostVerdicts`.

## Four peers on long links

Links of 54 to 58 ms still had only one attempt. It now asks four peers where a round trip exceeds a third of a slot.
With the added losses, 0 of 40 seeds take over 1,500 ms, against 6, for about 1% more datagrams. The test drops exactly two
pulls, so it cannot show more than that a third and a fourth are sent. If all four fail, the action is as late as before.
