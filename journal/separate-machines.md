# Where the time goes on separate machines

The question was whether the figures of [one host](where-the-time-goes.md) and of the simulator hold on many machines. They did not.
[`slot_phases.py`](../docs/real-runs.md#where-the-time-goes) prints these tables for a new run.

## At f25f110d

`national` ran on 25 virtual machines of 8 cores, and `storm` on 10 of them, each with 100 controllers, chrony, a real disk and emulated links.
**The machines were noisy, and the product multiplies their noise.**
The busiest machine of each slot lost 4 to 6 of its 8 cores to steal time, and the network between them added a round trip of 3 ms. No promise was violated.
The runs used `gridpact run --hosts` with the seeds 99701 to 99703, and `gridpact check --clock-tolerance 5ms`.

Times are ms from the slot's start: the median slot, and in parentheses the slowest 1%. The limits are the links' roofline, without faults or noise.

| Run | Phase | Limit | First | Half | 90% | Last | Long tail | Half of the machines | 90% of them |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `storm`, 3,000 slots | Decided | 79 | 72 (136) | 96 (167) | 111 (200) | 174 (1,042) | 57 (896) | 113 (189) | 133 (293) |
| | Marked | 131 | 443 (4,182) | 462 (4,198) | 476 (4,247) | 519 (7,741) | 68 (5,239) | 479 (4,249) | 497 (6,679) |
| | Applied | 131 | 500 (1,500) | 500 (1,500) | 500 (1,500) | 500 (1,571) | 0 (775) | 500 (1,500) | 500 (1,500) |
| `national`, 280 slots | Decided | 105 | 146 (534) | 189 (603) | 215 (683) | 358 (2,215) | 143 (1,722) | 218 (677) | 278 (1,685) |
| | Marked | Not derived | 939 (6,150) | 972 (6,186) | 992 (6,205) | 1,375 (8,224) | 370 (4,543) | 996 (6,208) | 1,238 (6,227) |
| | Applied | | 1,250 (1,750) | 1,250 (1,750) | 1,250 (1,816) | 1,309 (2,898) | 64 (1,642) | 1,250 (1,886) | 1,250 (2,469) |

A second run of `national` had medians of 323, 1,195 and 1,250 ms for the last controller. Its first 12 slots had no decision, probably because it was still starting.

| Until 90% have decided, the mean controller | `storm` | `national` | Measured by |
|---|--:|--:|---|
| Computes | 1.4 ms | 2.5 ms | `schedstat` |
| Waits for a core | 11 ms | 22 ms | `schedstat` |
| Has a thread waiting for the disk, mostly beside the event loop | 10 ms | 9 ms | Samples in state D |
| Sends, at most | 3 ms | 4 ms | Its bytes of the whole slot at 1 Mbit/s |
| Waits for datagrams | About 90 ms | About 170 ms | The rest |

| Result | `storm` | The same, simulated | `national`, two runs | The same, simulated |
|---|---|---|---|---|
| Slots on time | 39% | 99.9% | 0% at wired sites | 99% |
| Time to shed, median and slowest | 500 and 3,061 ms | | 1,557 and 5,000 ms; 1,142 and 2,123 ms | 442 and 750 ms |
| Slowest action | 6,664 ms | | 5,000 ms | 750 ms |
| Valid outputs | 27% | 73% | 96%; 95% | 98% |
| Outputs differ | 212 of 750 s; longest 13 s | 0.03% | 14 s; 6 s | 3 ms |
| Longest host delay | 1,956 ms | | 2,049 ms; 1,384 ms | |

**Why the last ones were last.** In 968 of the storm's 1,836 late slots, the last controller's own host was at least 20 ms late, which no protocol can hide.
In 865 it waited for others. Even the three quietest machines had only 93 to 95% of their slots on time, and each machine waited for the marks.
The storm's calmest 150 slots had 96% on time. In its worst, the slowest controller of a slot was typically 460 ms late, and the action took 2 s, and up to 6.7 s.

**The disks are a second cause.** These runs include a regression that was found afterwards. A leaf now makes four or five syncs and a rename for each rise, where
55b1d67d made about one sync per second in all, and 100 controllers shared each disk. Its part was not separated from the steal time.

| The storm on one 32-core machine; three alternating runs | 55b1d67d | f25f110d |
|---|---|---|
| Data on a real disk: median decision, ms | 100, 102, 98 | 224, 221, 884 |
| The same: slots on time | 98%, 98%, 77% | 11%, 11%, 0% |
| The same: cores; mean steal time in cores | 5.7, 5.7, 6.5; 0.7, 1.0, 3.5 | 15.3, 14.5, 11.7; 0.1, 0.5, 14.4 |
| Data on a tmpfs: median decision, ms | 95, 93, 98 | 99, 99, 105 |
| `gridpact up` on a real disk: slots that miss | 0 of 136 | 149 of 174; 80 of 131. On a tmpfs, 0 of 141 |

So controllers mostly wait, and the tail of a few becomes the time of all. That calls for another way to coordinate, not for less work.
The delays of each machine are in `scenarios/harsh/host-delays-*.csv`, where host H ran the controllers 100H to 100H+99. The simulator [replays them](noisy-hosts-in-the-lab.md).

## With action certificates

The question: do the [fewer syncs](syncs-per-change.md) and the [action deadline](action-deadline.md) end the long waits on machines whose noise is real, not replayed?
One host cannot answer it, because its stalls hit all controllers at once.

**In the storm they mostly do. In `national` they gain nothing.** The runs used `7630f6f1`, the same machine size and the same method.
Each run of f25f110d came directly after the first new one, with its seed. No run had a violation.

| Run | Phase | Limit | First | Half | 90% | Last | Long tail | Half of the machines | 90% of them |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `storm`, 3,000 slots | Decided | 79 | 67 (86) | 88 (111) | 93 (138) | 109 (273) | 15 (145) | 95 (137) | 101 (194) |
| | Marked | 131 | 163 (458) | 180 (478) | 186 (485) | 205 (585) | 10 (204) | 188 (489) | 195 (548) |
| | Marked with names | | 204 (648) | 224 (665) | 259 (673) | 386 (822) | 69 (317) | 269 (674) | 290 (774) |
| | Applied | 131 | 214 (651) | 214 (651) | 214 (651) | 214 (651) | 0 (89) | 214 (651) | 214 (651) |
| `national`, 280 slots | Decided | 105 | 133 (418) | 171 (456) | 196 (495) | 274 (725) | 78 (427) | 201 (549) | 225 (616) |
| | Marked | Not derived | 836 (4,094) | 870 (4,127) | 890 (4,147) | 1,247 (4,264) | 208 (1,098) | 927 (4,153) | 1,200 (4,164) |
| | Applied | | 1,250 (1,750) | 1,250 (1,750) | 1,250 (1,750) | 1,313 (2,194) | 0 (694) | 1,250 (1,750) | 1,250 (1,750) |

| Until 90% have decided, the mean controller | `storm` | `national` |
|---|--:|--:|
| Computes | 0.8 ms | 2.0 ms |
| Waits for a core | 2.1 ms | 9.3 ms |
| Has a thread waiting for the disk | 0.1 ms | 0.3 ms |
| Sends, at most | 3.8 ms | 3.7 ms |
| Waits for datagrams | 93 ms | 181 ms |

| `storm` | f25f110d, 480 slots | New, 480 slots | New, 3,000 slots |
|---|--:|--:|--:|
| Seed | 99711 | 99711 | 99712 |
| Steal time of each slot's worst machine, mean, in cores | 2.4 | 4.0 | 2.3 |
| Slots on time | 73% | 68% | 88% |
| The same at undisturbed sites | | 99.76% | 99.94% |
| Action, median and slowest | 500 and 1,307 ms | 372 and 1,057 ms | 214 and 914 ms |
| The same at undisturbed sites | | 366 and 651 ms | 214 and 801 ms |
| Time to shed, median and slowest | 250 and 807 ms | 352 and 713 ms | 214 and 957 ms |
| Valid outputs | 43% | 93.6% | 95.7% |
| Outputs differ | 5.3 of 120 s | 9.8 of 120 s | 22 of 750 s |
| The same at undisturbed sites, per change | | 7.0 ms | 4.7 ms |
| Changes that a healthy site lacked; an undisturbed one | 0 | 2; 0 | 6; 1 |
| Datagrams per slot; slots over a budget | 5,513; 4 | 8,686; 41 | 8,645; 98 |
| Cores | 8.6 | 10.1 | 9.5 |

| `national` | f25f110d | New | New |
|---|--:|--:|--:|
| Seed | 99713 | 99713 | 99714 |
| Steal time of each slot's worst machine, mean, in cores | 4.3 | 4.5 | 4.4 |
| Slots on time | 0% | 0% | 0% |
| Time to shed, median and slowest | 1,250 and 1,822 ms | 1,310 and 2,194 ms | 1,294 and 1,834 ms |
| The same at undisturbed sites | | 1,250 and 2,000 ms | 1,250 and 1,500 ms |
| Valid outputs | 99.6% | 99.9% | 99.7% |
| Datagrams per slot; cores | 18,269; 25.4 | 17,599; 29.2 | 19,053; 29.7 |

These machines were calmer than those of the first runs, so only the columns of one table can be compared.

**Why the last ones were last.** In 292 of the storm's 368 late slots, the last controller's own host was at least 20 ms late. In 68 it waited for others, and in 8 it had lost a datagram.
In 2,214 of 2,999 changes, the last one acted within 5 ms of 90% of the controllers. So the tail of a change is now mostly the instant that its certificate names.

**What stands in the way.** These causes are inferred from the tables, and not traced.

- **`national` acts at 1,250 ms, which is an action delay of five slots.** Spare time cannot raise it that far. The rule for congestion can, and applies to links that cannot decide within 150 ms.
  It probably takes the late marks of noisy hosts for congestion. A slowdown in the roster would have the same effect. The replay of the earlier delays does not show this, so the replay is kinder than the machines.
  [Noisy hosts on long links](noisy-long-links.md) has since reproduced it, and the datagrams below.
- **The storm's slowest actions exceed the 500 ms that undisturbed sites should have.** One machine runs 100 controllers, and `max_excluded` is 60, so a stall of one machine delays the certificate. The replayed storm has a limit of 200.
- **Datagrams rose by 57%,** which is far more than in the simulator. Most controllers probably pull a late certificate.

## The bad day

The question: do the simulated gains on the bad day hold with 2,500 real processes on separate, noisy machines?
One host cannot answer it: it lacks the cores, and its stalls hit all controllers at once.
