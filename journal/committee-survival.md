# The survival of the committee

All figures are simulated, unless they say otherwise.

## Problem

Decisions need 34 of the 67 acceptors, however many other sites run. Stress runs found three ways to lose them while 90% or more of the sites were up:

- **Placement.** Only links as fast as the reference link were eligible. In `committee-loss`, three of 20 zones have fibre and the others 512 kbit/s, so those three had all acceptors. The loss of two stopped every decision.
- **Erosion.** Nothing replaced a dead acceptor. In `committee-erosion`, the second wave of 20 stopped the cluster.
- **The remedy failed when it was needed.** A change of the committee was refused with 31 to 33 acceptors down, and could give a seat to a dead site on a better link.

## Placement

| Option | Network | Decision p50, in ms | Slowest shed, in ms | Zones that stop it |
|---|---|--:|--:|--:|
| Before | `committee-loss` without faults | 73 | 175 | 2 |
| **Links within 10 ms count as fast** | The same | 85 to 87 | 182 | 9 |
| Before, and **chosen** | `metro-core` | 152 to 163 | 821 to 911 | 2 |
| Every zone gets an equal part | The same | 243 to 248 | 1,079 to 1,203 | 9 |
| Before | One fibre zone, and nine on LTE | 84 to 85 | 319 | 1 |
| **At most t in a zone** | The same | 153 to 154 | 415 | 2 |
| Every zone gets an equal part | The same | 156 | 415 | 5 |

Each range covers three seeds of 160 slots. A quorum can be fast only if the fast zones hold a majority, and then their loss stops it. So there is a real trade-off, and the rule has two parts:

1. A link that adds at most 10 ms to a vote's round trip is as good as the best. That costs 13 ms where it applies.
2. Slower links get acceptors only so that no single zone can stop the cluster. That is expensive, as the last network shows, but one flooded location must not end all shedding.

Between those, the operator decides, and `init` and `plan` print the number of zones. Of the repository's scenarios, only `committee-loss` gets another committee. So `national`, `tiered`, `cellular` and the bad days run exactly as before.

The last row shows a gap: once a quorum needs slow links anyway, an even spread costs only 3 ms more, and survives four zones instead of one. It was not adopted, because 22% of the slots are on time with the limit, and none with the even spread.

**Upgrades.** Every stored epoch, and every cluster file from version 2 on, states its committee. Version 1 has equal links, for which a test pins the old choice. Old `history.bin` files derived the committee from the links, so their reader keeps the old rule.

### The rotating roles stay on fibre

In `committee-loss`, the second zone takes half of all coordinators, heads and relays with it. The roster unlists them after three slots, which are mostly late. We tried to spread those roles too:

| Roles | On time, two seeds |
|---|--:|
| **On the fibre zones** | 97.5 and 96.9% |
| All roles on all links | 59 and 45% |
| Only coordinators and heads on all links | 27 and 39% |

A trace of the first loss showed a cause that could be removed. 425 sites pulled the decision at 83 ms, and all but three had it by 150 ms. Those had subscribed at dead peers,
and their second attempt waited until 166 ms, because other sites' pulls suggested a slow collection. That attempt now comes at the last moment that meets the deadline.

| Late slots of 160 | Seeds 1 to 5 | Seeds 6 to 8 |
|---|---|---|
| Before | 4, 5, 2, 4, 5 | Not run |
| With the earlier attempt | 3, 3, 1, 4, 4 | 1, 1, 3 |

The mean datagrams of `storm`, `storm-emergency`, `hurricane` and `trunk-collapse` changed by under 1% with a draft of it, on one seed each. The target is 3, so two of eight seeds miss it by one slot.
With two fibre zones left, one of them has three of the five coordinators in every slot. So each of the three or four slots until the new roster loses its first round with a probability of a half, and is then late.

If all three fibre zones fail at once, decisions go on, at a median of 206 ms. The slowest shed then takes 7 s (one seed).

## Any majority

The seal needed all but t replies. `seal.pml` showed why: a majority fails with two lost disks and a slack of 1. But the guarantees promise only K lost disks, which is the slack. Within that, a majority and one more reply
for each restarted replier suffice: a horizon read meets any majority in K+1 acceptors. The model holds for 3 acceptors with two rivals, and for 5.

The leader still waits for all but t while the roster shows that many running and slots are decided. So the undocumented margin remains wherever a change was possible before, except in a stall.

## Replacement

| Option | Verdict |
|---|---|
| Rewrite `committee` in a new epoch | Every saved file then undoes the repair, or needs a three-way merge. Each long outage of a zone erodes the spread for good, and an operator's deliberate placement is lost |
| The committee as state of the output chain | New state with its own rules for lost disks, and a second way to end a term |
| A larger committee | Every slot pays for it, and it only postpones the stop |
| **Substitutes in an ordinary epoch** | The declared committee never changes. A file has nothing to merge, and the spread returns with the sites |

The engine only times the absences, and asks its driver for a change. So the protocol, the wire format and the models are unchanged, and a wrong request is as harmless as an operator's.

**Two timeouts.** A wave must be repaired before the next one, but a reboot must not move the committee. Each controller also keeps every epoch for the retention, at up to 4 MiB.
So 15 s applies only once a second loss of the same size would exceed t. Otherwise the timeout is an hour, which bounds the routine changes at 24 a day.

**Flapping.** The first design returned every acceptor that had been back for 15 s with each urgent change. Two groups that fail in turn would then move the committee forever.
Now an acceptor returns early only if a seat cannot be filled otherwise. In the unit test, 200 alternating outages cause two changes.

**Partitions.** With three zones, replacing all acceptors of one would give another a majority. So a seat counts for the zones of both its acceptor and its substitute, and no zone exceeds its limit.
While over `max_excluded` sites are missing, nothing moves: the outputs wait for those sites, and the operator's `config mass-loss continue` must not queue behind an automatic change.
The price is that a disarmed cluster can still erode.

**Reused epoch numbers.** After a restore, a cluster file of a later epoch keeps replaced keys out. An automatic change took that epoch's number, so the next restart accepted the old keys again.
The comparison now uses the newest epoch that an operator has made.

**Existing clusters** keep the replacement off. Their operators may have placed the acceptors for reasons that no file states, and their files must keep matching their stored epochs.

| Case | Without replacement | With it |
|---|---|---|
| `committee-erosion` | Stops at the second wave | 99.75% on time; the slowest shed takes 194 ms. The substitutes vote 33 s after each wave |
| 60 of 200 sites are cut off for 45 s: slots until all are valid again, three seeds | 3 to 4 | 4 to 5 |
| 8 of 19 acceptors die during an order on feeders, which is raised and released | 874 openings, 837 closings | The same. Outputs are 99.999% valid instead of 100% |

On 12 real processes, `repro/configuration/dead_acceptors_are_replaced.py` loses four of five acceptors in two waves. The second replacement was in force 23 s after its wave.

## Slow links

A seal began after the notice of four action delays, and another four for the phases of the choice. Each phase takes one round trip, which on slow links is a fraction of the action delay.
With that corrected, the first change in the scenario of CF4 takes 35 to 44 s instead of 47 to 58 s, on seven seeds. The notice remains, because every lease must have seen the start slot.

## What the campaign found

Three runs in 16 now have a timeout of 2 to 10 s, and 5% of the seeds erode the committee. In 2,450 runs of all modes, no failure involved a substitute. Two failed alike before these changes.

- Seed 6430478 showed an older bug. An outage left a new committee's start slot open, and the first decided slot, four later, still admitted the request of a removed site. Only the start slot now uses the previous members.
- Seed 6430047 left one output invalid for 1.7% of the time, with a lossy link of 100 ms and a budget of 16. It has no replacement, and 33 other seeds of it pass. It is not traced.
