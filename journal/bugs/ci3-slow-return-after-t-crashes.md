# CI3: a bare quorum returned to service late

- **Found by** `repro/links/t_dead_fences_cluster.py`, which failed in some runs on a busy host. It kills 15 of 31 acceptors on 128 kbit/s, so each decision needs every survivor.
- **Symptom:** 20 to 50 s after the crashes, the survivors were armed for less than 90% of the time. The simulator shows that with 4 of 100 seeds on idle hosts, and with 14 at `host_delay_ms: 100`.

| Cause | Fix | Test |
|---|---|---|
| The decision that unlists the dead went down a tree of dead heads, and reached 6 of 16 survivors. They then named different coordinators. An announcer addressed all acceptors only without a recent mark | It also does so if the decision is a slot late, and its roster unlists a head and a quarter of the acceptors | `TestLateDecisionThatUnlistsAHeadAndManyAcceptorsGoesToTheOtherAcceptors` |
| The backlog of the failure stalled the first slots of the corrected roster. The coordinators took that for a failed ring, and returned to the initial roster, which lists the dead | A roster that is decided while the roles are failing is kept for 16 slots | `TestStallDoesNotDiscardARosterThatHasJustRepairedAFailure` |
| The slots that gather in a stall depended on the stride. Two acceptors had missed its change, so no slot had a quorum for 17 s | Under the committee's roles, those slots are the multiples of 4 | `TestAcceptorsWithDifferentStridesGatherInTheSameSlotsOfAStall` |

| Simulated | Before | After |
|---|--:|--:|
| Idle hosts: runs below 90% | 4 of 100 | 0 of 150 |
| Mean time without armed outputs | 10.0 s | 8.5 s |
| `host_delay_ms: 100`: runs below 90% | 14 of 100 | 9 of 150 |
| Mean time without armed outputs | 14.3 s | 12.2 s |

A later build had 0 and 9 of 100 runs below 90%, so the gain on such hosts is not significant.

**What is left:** where every process waits up to 100 ms in each slot, a bare quorum barely carries a stride of 1. Most of the nine runs had returned to service, and lapsed when the stride fell.

**Cost,** derived: such a decision costs each announcer one datagram per listed acceptor. If a corrected roster really fails, as in a second mass crash, its replacement begins up to 4 s later.
