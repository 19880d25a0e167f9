# S16: over two thirds that fail at once are never counted out

**Found by** a model tester of the knowledge layer: 21 of 30 are killed with `max_excluded: 29`, and the 9 others stay disarmed.

**Cause:** a certifier that heard from under a third presumed that it was cut off, without a time limit. With that corrected, the timeouts still expired after every round's draft, so nobody was unlisted.

**Fix:** acknowledgements from a majority of the acceptors show that the certifier is not cut off. A round in which more than t time out drafts again, if its first draft changed nothing.

**Measured (simulated):** 0 of 4 seeds recovered before, and 30 of 30 after. No cost was seen.

**Tests:** `TestOverTwoThirdsThatFailAtOnceAreCountedOut`; `repro/links/mass_outage_never_counted_out.py`.

## The second round

The script later failed in bursts: the survivors stayed fenced, and nobody was unlisted.

**Wrong guess: the slot number.** Ten runs at one time had failed. But with the clocks set to that time, all runs passed, and so did over 400 simulated runs that started around that slot.
The failing runs had shared a real disk with many others, and the passing ones had theirs in memory. The simulated test had syncs of 1 ms. With 15 ms, 2 of 15 seeds failed, and with 30 or 60 ms all did.

That is [N160](n160-weak-survivors-stay-fenced.md). We then drew 1,500 mass crashes, with 8 to 97 controllers, t up to 6, six kinds of link and fast disks. Eight had not recovered after 27 s:

| Cause | Fix | Scenario |
|---|---|---|
| The committee never took the roles from a ring that included it, however many others the ring had | See N160 | |
| Survivors that are neighbors in the ring decide single slots on time. Each of those reset the count of late decisions, and halved the backoff, which ended the repetition of drafts | While a mark is overdue, nothing resets the count, and from 2 on the roles count as failing | None alone |
| A draft went to the coordinators of t/2+2 rounds, and more than t crashes can stop all those | One that unlists more goes to up to 8 rounds | `drafts-miss-the-running-rounds` |
| Coordinators and heads used up a committee of 5, so the certifiers still came from the ring | Under the committee's roles, the certifiers wrap around it | `certifiers-outside-a-small-committee` |
| A certifier that no decision reached repeated the roster in force for 60 s, and any draft took precedence over the committee's roles | Not the draft whose ring has failed | `repeated-draft-hides-a-failed-ring` |
| A running site timed out too, so the timeouts exceeded `max_excluded`. The draft then unlisted only the relays, and returned the roles to the dead | The committee's draft has [its own rule](#narrow-links) | `partial-draft-under-committee-roles` |

**Tried and dropped:**

- Resetting the count only after 16 regular decisions in a row. With 300 of 1,000 down, no mark is due and every few slots are late. The roster was replaced for nothing, and a link exceeded its budget.
- No draft from the committee's first rounds while timeouts are outstanding. It changed none of the 122 slowest runs.

**Cost:** a stall decides one slot in about eight, so the committee takes the roles about 8 s after the crash, or 18 s after a start. A cluster that is overloaded for that long now loses its roster's slowdowns at any size, and discovers them again.

**Measured:** 1,500 new simulated mass crashes all recovered, 99% within 17 s. So did 3,001 of at most `max_excluded` crashes beside survivors with slow disks or links. The script passed at 42 start times, on a real disk.

## Narrow links

A model tester then crashed 25 of 30 on declared links of 64 kbit/s. The survivors shed nothing for over 90 s, in 4 of 4 real runs.

**Cause:** the budget lets a round poll only a few of the dead. Each draft of the committee left most of them listed, and gave them the roles back.

| The committee's draft unlists | Simulated runs without recovery after 85 s |
|---|---|
| Those that have timed out | 14 of 16 |
| All that are silent, once a majority of the acceptors has acknowledged | 5 of 16 |
| All that are silent | 2 of 16. Some drafts unlisted all 30, which gives the dead roles again |
| **Chosen:** all that are silent outside the committee, up to twice `max_excluded`, and acceptors by the usual rules | 0 of 24 |

Four real runs then shed after 25 to 33 s. The test is `mass-crash-on-narrow-links.yaml`.

**Cost:** that draft can unlist a running site whose relay is dead. It is fenced until its next acknowledgement has it listed again.

**Open:** it is still slow, with a simulated median of 42 s (`late-service-after-a-mass-crash.yaml`). A stall on such links decides one slot in about 20, and the ring fails only after four.
Each new roster restarts that count, even if it unlists a single site: with 18 of 30 down, 2 of 24 seeds took over 90 s. A lower count was not tried, because it would also discard the slowdowns that an overloaded cluster is just discovering.
Of 201 mass crashes on 64 to 256 kbit/s, 100 ms or a budget of 32, five had invalid outputs after 95 s. In one of them a site was still fenced after 120 s, because queues kept its clock unverified.

## The third round

The acceptors now [take the roles of every stall](../overload-states.md), and replace the roster with their first decision.
`late-service-after-a-mass-crash.yaml` recovers on 8 of 8 seeds, with outputs valid for 88% to 95% of its 35 s. On an earlier
build, one seed of six took 19 s, because a first lease and a first mark each wait for an action delay of 15.
