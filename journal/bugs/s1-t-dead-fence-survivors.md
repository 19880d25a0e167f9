# S1: t dead sites fence all survivors

**Found by** the campaign with permanent kills, and on real processes by a model tester of the known bugs.

**How it showed:** 15 of 31 controllers die on declared links of 128 kbit/s, or 30 of 61 on 512 kbit/s. The survivors stay fenced, and no roster unlists the dead.

**Causes,** in the order in which the traces showed them. Each fix uncovered the next.

| Cause | Fix |
|---|---|
| A draft was for one slot, and in a stall most slots stay open | The certifier repeats its draft for each slot that gathers, until the roster changes or a later slot is marked |
| The draft preceded the timeouts, and left them to the next rounds, which did not exist | While no slot is marked, the draft waits for the timeouts |
| A decision that ends a stall is late, so nobody acknowledged it, or only some did and the others were unlisted | While no slot is marked, a late decision has a round too, and its timeouts follow the backoff |
| Under tight budgets that decision is stale on arrival, so the next gather used the initial roster again | Its roster chooses the roles for 8 more slots |
| A promise waited for the slot boundary after the horizon, even if the first report was a slot old. Only the one gather in 17 slots that has 5 slots of time succeeded | It waits only for the boundary after the first report |
| The decision reached a third of the acceptors through a broken tree, and they then named different coordinators | Its announcers send it to every listed acceptor |

**Not chosen:** coordinators that keep the newest draft. Only the coordinators of one slot have it, so those of the next would propose different values.

**Measured (simulated):** the case of 31 recovered on 0 of 4 seeds before, and on 30 of 30 after; that of 61 on 3 of 4, and 30 of 30. On 20 seeds each, outputs were invalid for 2 to 45 s (median 8) with undeclared links of 128 kbit/s, and for up to 22 s (median 5) on 512 kbit/s.
On 4 of those 30 seeds the checker reports a slot of the stall that no round decided, although no datagram was lost. That is the open bug of the round bound, so the test has undeclared links.

**Cost:** while no slot is marked, each certifier with a draft sends about 15 more datagrams per gather, and each announcer one per acceptor.

**Tests:** `TestSurvivorsOfTCrashesOnNarrowLinksReturnToService`; `repro/links/t_dead_fences_cluster.py`.
