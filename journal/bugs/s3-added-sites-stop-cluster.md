# S3: sites that do not run stop or disarm the cluster

**Found by** model testers of the configuration changes.

**How it showed:** 12 sites add 6 on fibre that do not run yet. After an outage of 3 s nothing is decided again. With more added sites than `max_excluded`, a slowdown or a lossy change of the committee disarms everyone for good.

## The roles

**Cause:** a stall took its roles from the ring of the initial roster, which can consist of sites that are down.

**Fix:** in 3 of 5 slots of a stall, the acceptors take the roles, from a start that is a hash of the slot. If four such decisions in a row leave the roster unchanged, its certifiers are down too.
The coordinators then propose an initial roster whose ID gives the roles to the committee, until a draft has unlisted the dead.

| Option | Result |
|---|---|
| Always the committee | Not tried. An acceptor needs a budget of only 24, and its link can be slower than declared |
| The committee in half of the slots under every initial roster | The clock probes of a mass restart and the reports together exceeded the acceptors' budgets, in two tests |
| Turns of 4 slots | A stall begins 7 slots after a decision, so every decision had the same dead certifiers. The cycle is now 5 |
| Committee turns from 5 s after a start | Acceptors that all had old disks and were cut off from the rest decided alone, from an old state. That exceeds the assumptions, but a running ring member would have known better |
| From 10 s after a start | Chosen. After a longer partition of that kind, the acceptors do decide alone, as those of a small cluster always did |

## `max_excluded`

**Cause:** only the roster records that a site has never been listed, and an initial roster dropped that.

**Fix:** an initial roster keeps those sites unlisted. Its ID has a hash of them, so coordinators with the same predecessor propose the same ID, and the list travels like a draft's.
The list is [stored](n42-restart-forgets-added-sites.md), so it outlasts a restart of the whole cluster.

**Not chosen:** certifiers that restore the flag from memory. One that was cut off would exempt sites that have run since.

**Measured (simulated):** five scenarios recovered on none of 4 seeds each before, and on all of 30 after. On real processes, service was back 0.5 s after the repair.

**Cost:** if the whole ring is down after a restart of all controllers, service takes over 10 s. If it crashes at once, about 8 s.

**Tests:** `TestClusterServesWhileAllOfItsFastestSitesAreDown`, `TestAddedSitesThatNeverRanDoNotCountTowardMaxExcluded`, and four scripts in `repro/`.
