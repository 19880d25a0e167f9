# S6: gathers fill the link of an acceptor that every quorum needs

**Found by** the campaign, as seed 14001474. All runs here are simulated. It is **partly fixed**.

**Symptom:** with 12 of 27 acceptors dead and two others on 64 kbit/s, the survivors were often fenced.

**Cause:** the coordinators had fast links, so the budgets did not count as tight, and each open slot ran its own gathers. The cluster sent 150 to 300 reports per slot instead of about 45.
The narrow acceptors' queues reached 2 s, which kept the next slots open too.

**Fix:** the budgets also count as tight if crashes have left no quorum without a narrow link. Only the first open slot then gathers.

| Rule, on 100 new seeds | Failed | Valid outputs in the last 100 slots | Mean action delay |
|---|--:|--:|--:|
| Before | 5 | 92.0% | 7.3 |
| Whenever each quorum needs a narrow link | 0 | 94.2% | 8.8 |
| **Only if crashes have caused that** | 1 | 94.0% | 8.5 |

**Cost:** that action delay. The wider rule also slowed clusters that do not need it: with nine undeclared narrow acceptors, and five coordinators crashing every 12 s, the mean action delay rose from 4.3 to 7.4 slots at the same validity.

**Test:** `TestQuorumThatNeedsANarrowAcceptorHasATightBudget`. `campaign-14001474.yaml` is the expected failure for the rest: on 407c6cc, seeds 64, 67 and 78 of 1 to 100 do not recover by slot 400. They pass as runs of 800 slots.

**Left:** one seed still failed, and some are valid for only a quarter of those slots. In seed 25 of `fast-links-outside-the-committee`, one stall had lasted 50 s: the initial roster gave the roles to narrow links,
whose decisions were too old on arrival to choose the next roles. Using rosters of up to 23 slots' age in such a stall gained nothing: 87% valid against 89%, and 90% against 96% on 14001474.
