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

**The times to shed and the validity hold. The slots on time do not: no run reached 97% at the wired sites.** Nearly all late sites were on machines that stalled.
`national` now sheds in 459 to 779 ms instead of 1,300, which still misses its 410. No run had a violation, and none of the new build had a stride.

Each run had 25 machines of 8 cores, with one zone of 100 controllers on each, and the method above. The network added a round trip of at least 2 ms.
`bad-day` is `scenarios/harsh/bad-day.yaml` with `kill` for `power_loss`, and without its `simulator` key. **So these runs have no gateway CPUs, slow flash or clock offsets.**
`bad-day-edge` also has `edge: true` on the LTE links. Runs 1 and 2 used `142909591`. Run 3 used `eed0001b7`, with a patch that printed each draft of a roster.
f25f110d ran directly after run 2, with its seed. The machines' noise changed from run to run.

### Results

Times are ms. Pairs of times are the median and the slowest. Figures in bold miss their target. The simulated columns have the seed of run 1, and no host delays.

| `bad-day` | Target | Simulated | Run 1 | Run 2 | Run 3 | f25f110d |
|---|--:|--:|--:|--:|--:|--:|
| Seed | | 99721 | 99721 | 99722 | 99728 | 99722 |
| Steal time of each slot's worst machine, mean, in cores | | | 4.6 | 2.1 | 3.5 | 3.8 |
| Longest host delay | | | 473 | 236 | 477 | 2,825 |
| Slots on time at all 1,250 wired sites of 2 Mbit/s | 97% | 100% | **61.5%** | **96%** | **74.5%** | **29%** |
| The same at all 250 of 50 Mbit/s | 97% | 100% | **83.5%** | 98.5% | **87%** | **36.5%** |
| Time to shed | 650; 1,200 | 470; 470 | 475; 712 | 469; 694 | 469; 719 | **2,473; 10,750** |
| Valid outputs | 99% | 99.99% | 99.98% | 99.99% | 99.97% | **83.9%** |
| Outputs differ, in all | | 2 | 444 | 111 | 579 | 9,454 |
| Undisturbed pairs of a slot and a site, LTE included | | | 93.0% | 99.0% | 96.8% | Not recorded |
| Of those, on time; valid | | | 99.85%; 99.99% | 99.91%; 99.99% | 99.88%; 99.99% | |
| Their time to shed | | | 470; 712 | 469; 694 | 469; 477 | |
| Depth 2, median | | 1,942 | 2,566 | 5,943 | 6,069 | 6,093 |
| Slots with a healthy site counted out | | 0 | 0 | 1 | 22 | 95 |
| Datagrams per slot; cores | | 11,662 | 13,478; 20.7 | 12,085; 17.0 | 12,505; 18.3 | 15,853; 37.3 |

| `bad-day-edge` | Target | Simulated | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|--:|
| Seed | | 99723 | 99723 | 99724 | 99729 |
| Steal time of each slot's worst machine, mean, in cores | | | 4.0 | 3.0 | 3.0 |
| Longest host delay | | | 671 | 891 | 501 |
| Slots on time at all 1,250 wired sites of 2 Mbit/s | 97% | 100% | **73.5%** | **88.5%** | **86.5%** |
| The same at all 250 of 50 Mbit/s | 97% | 100% | **90.5%** | 97% | **96%** |
| Time to shed | 650; 1,200 | 346; 596 | 495; 798 | 375; 454 | 360; 478 |
| Valid outputs | 99% | 99.98% | 99.82% | 99.93% | 99.97% |
| Outputs differ, in all | | 191 | 863 | 226 | 269 |
| Undisturbed pairs | | | 95.2% | 97.6% | 97.6% |
| Of those, on time; valid | | | 99.88%; 99.88% | 99.87%; 99.98% | 99.83%; 99.98% |
| Their time to shed | | | 471; 772 | 361; 454 | 360; 478 |
| Datagrams per slot; cores | | 11,224 | 13,016; 22.5 | 12,728; 20.5 | 12,583; 19.3 |

| `national` | Target | Simulated | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|--:|--:|
| Seed | | 99725 | 99725 | 99726 | 99727 |
| Steal time of each slot's worst machine, mean, in cores | | | 3.5 | 5.0 | 2.7 |
| Longest host delay | | | 382 | 872 | 169 |
| Slots on time at all 1,250 wired sites of 1 Mbit/s | 99.9% | **99.6%** | **0%** | **0%** | **0%** |
| Time to shed | 410; 450 | 406; 406 | **588; 779** | **779; 1,581** | **459; 599** |
| Valid outputs | 99.9% | **99.80%** | 99.98% | **99.83%** | 99.97% |
| Outputs differ, in all | 70 | 3 | **367** | **3,174** | **230** |
| Undisturbed pairs | | | 91.6% | 87.0% | 95.8% |
| Of those, on time; valid | | | 13%; 99.98% | 10%; 99.99% | 26%; 99.98% |
| Their time to shed | | | 588; 779 | 707; 1,108 | 433; 599 |
| Datagrams per slot; cores | | 14,171 | 18,837; 19.2 | 20,024; 22.2 | 18,133; 16.9 |

A healthy site lacked one change in run 1 of `bad-day-edge`, and one in run 2 of `national`. Neither site was undisturbed.
The checker could not verify 30 claims in run 1 of `bad-day`, 11 in run 2 of `national`, and 17 of f25f110d.

### Where the time goes

The cells are the median slot, and in parentheses the slowest 1%. The limits of the bad day count only propagation: 3 ms to collect, 6 to vote and 30 to an LTE site.
Its acknowledgement and the certificate add 60. [The schedule](trunks.md#limits) also allows for jitter, queues and a repair, and so acts at 345 without gateway CPUs, plus up to 125 of spare time.

| Run | Phase | Limit | First | Half | 90% | Last | Long tail | Half of the machines | 90% of them |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `bad-day`, 1 | Decided | 39 | 50 (69) | 77 (106) | 100 (129) | 210 (463) | 110 (358) | 103 (126) | 144 (240) |
| | Marked | 99 | 577 (3,662) | 592 (3,680) | 624 (3,713) | 716 (4,748) | 109 (2,057) | 627 (3,717) | 663 (3,916) |
| | Marked with names | | 579 (3,811) | 620 (3,834) | 653 (3,859) | 808 (5,202) | 113 (3,498) | 660 (3,874) | 718 (3,997) |
| | Applied | 99 | 470 (712) | 470 (712) | 470 (712) | 475 (712) | 1 (140) | 470 (712) | 470 (712) |
| `bad-day`, 2 | Decided | 39 | 46 (55) | 66 (84) | 92 (102) | 202 (294) | 109 (199) | 97 (107) | 108 (215) |
| | Marked | 99 | 404 (6,328) | 425 (6,346) | 458 (6,377) | 636 (10,183) | 110 (6,877) | 464 (6,384) | 469 (6,550) |
| | Marked with names | | 578 (8,828) | 593 (8,846) | 625 (8,877) | 812 (11,193) | 140 (5,737) | 630 (8,884) | 714 (9,050) |
| | Applied | 99 | 449 (474) | 449 (474) | 449 (474) | 469 (505) | 0 (61) | 449 (474) | 463 (495) |
| `bad-day`, 3 | Decided | 39 | 47 (62) | 70 (96) | 95 (118) | 205 (402) | 110 (305) | 100 (125) | 118 (230) |
| | Marked | 99 | 554 (6,878) | 571 (6,900) | 623 (6,933) | 809 (11,954) | 172 (8,578) | 627 (6,941) | 641 (7,059) |
| | Marked with names | | 578 (7,403) | 597 (7,418) | 628 (7,450) | 821 (11,954) | 190 (8,578) | 637 (7,457) | 718 (7,471) |
| | Applied | 99 | 469 (474) | 469 (474) | 469 (474) | 469 (719) | 0 (250) | 469 (474) | 469 (474) |
| `bad-day`, f25f110d | Decided | 39 | 55 (20,237) | 100 (20,655) | 131 (21,148) | 398 (21,717) | 214 (6,899) | 148 (21,227) | 235 (21,247) |
| | Marked | 99 | 1,147 (10,586) | 1,170 (10,610) | 1,203 (10,646) | 1,737 (14,402) | 237 (5,969) | 1,210 (10,648) | 1,379 (10,695) |
| | Applied | 99 | 1,500 (4,250) | 1,500 (4,250) | 1,500 (4,250) | 2,500 (8,250) | 20 (4,500) | 1,500 (5,250) | 1,500 (7,000) |
| `bad-day-edge`, 1 | Decided | 39 | 46 (68) | 74 (98) | 100 (126) | 203 (558) | 102 (449) | 104 (130) | 135 (230) |
| | Marked | 99 | 495 (3,341) | 524 (3,428) | 548 (3,462) | 721 (4,601) | 139 (2,006) | 551 (3,469) | 605 (3,537) |
| | Marked with names | | 577 (3,341) | 597 (3,428) | 627 (3,528) | 774 (4,601) | 162 (2,006) | 628 (3,534) | 688 (3,573) |
| | Applied | 99 | 471 (772) | 471 (772) | 471 (772) | 498 (781) | 9 (310) | 471 (772) | 471 (772) |
| `bad-day-edge`, 2 | Decided | 39 | 44 (58) | 70 (95) | 98 (116) | 200 (389) | 102 (299) | 101 (127) | 125 (256) |
| | Marked | 99 | 359 (3,048) | 380 (3,302) | 413 (3,335) | 641 (4,626) | 175 (2,232) | 420 (3,345) | 508 (3,372) |
| | Marked with names | | 567 (3,048) | 590 (3,302) | 621 (3,335) | 764 (4,626) | 187 (2,497) | 624 (3,345) | 655 (3,372) |
| | Applied | 99 | 346 (451) | 346 (451) | 346 (451) | 375 (454) | 4 (59) | 346 (451) | 348 (453) |
| `bad-day-edge`, 3 | Decided | 39 | 44 (59) | 68 (90) | 97 (128) | 198 (402) | 102 (304) | 101 (121) | 120 (281) |
| | Marked | 99 | 405 (2,537) | 426 (2,556) | 459 (2,590) | 649 (3,796) | 152 (2,105) | 466 (2,593) | 508 (3,077) |
| | Marked with names | | 550 (2,537) | 569 (2,556) | 603 (2,590) | 762 (3,796) | 179 (2,105) | 607 (2,593) | 641 (3,077) |
| | Applied | 99 | 346 (478) | 346 (478) | 346 (478) | 363 (478) | 0 (101) | 346 (478) | 349 (478) |
| `national`, 1 | Decided | 105 | 125 (144) | 158 (183) | 179 (206) | 216 (407) | 35 (225) | 183 (214) | 192 (270) |
| | Marked | | 461 (2,481) | 485 (2,515) | 503 (2,533) | 730 (2,661) | 223 (536) | 532 (2,538) | 709 (2,654) |
| | Marked with names | | 470 (2,481) | 496 (2,515) | 515 (2,533) | 735 (2,661) | 243 (536) | 540 (2,538) | 717 (2,654) |
| | Applied | | 584 (779) | 584 (779) | 584 (779) | 588 (779) | 0 (113) | 584 (779) | 586 (779) |
| `national`, 2 | Decided | 105 | 129 (177) | 165 (217) | 188 (243) | 273 (820) | 77 (624) | 191 (263) | 208 (318) |
| | Marked | | 591 (2,547) | 616 (2,582) | 637 (2,601) | 839 (3,653) | 237 (1,299) | 667 (2,608) | 734 (2,642) |
| | Marked with names | | 606 (2,547) | 621 (2,582) | 644 (2,601) | 878 (3,653) | 251 (1,299) | 675 (2,608) | 818 (2,642) |
| | Applied | | 713 (939) | 713 (939) | 713 (939) | 754 (1,581) | 0 (802) | 713 (939) | 713 (939) |
| `national`, 3 | Decided | 105 | 122 (138) | 155 (171) | 173 (196) | 195 (284) | 22 (102) | 178 (203) | 183 (237) |
| | Marked | | 416 (2,298) | 450 (2,306) | 469 (2,325) | 728 (2,482) | 154 (533) | 477 (2,333) | 707 (2,475) |
| | Marked with names | | 462 (2,298) | 485 (2,306) | 508 (2,325) | 731 (2,482) | 185 (533) | 564 (2,333) | 718 (2,475) |
| | Applied | | 437 (599) | 437 (599) | 437 (599) | 460 (599) | 0 (66) | 437 (599) | 441 (599) |

In up to 9 slots of a new run, some site never made a mark. These rows leave that site out. With f25f110d that was so in 17 slots, and for two decisions and one change.

| Until 90% have decided, the mean controller, in ms | `bad-day` | f25f110d | `bad-day-edge` | `national` |
|---|--:|--:|--:|--:|
| Computes | 0.9 to 1.1 | 2.9 | 1.2 to 1.3 | 1.2 to 1.6 |
| Waits for a core | 1.8 to 2.7 | 12.9 | 2.3 to 3.1 | 3.4 to 5.4 |
| Has a thread waiting for the disk | 0.1 to 0.2 | 1.0 | 0.2 | 0.2 to 0.3 |
| Sends, at most | 1.7 to 1.9 | 2.5 | 1.7 to 1.8 | 3.8 to 4.3 |
| Waits for datagrams | 90 to 97 | 991 | 95 to 97 | 170 to 183 |

| Why the last site was last | Six bad days: late decisions | Their changes | Three of `national`: late decisions | Their changes |
|---|--:|--:|--:|--:|
| Within 5 ms of 90% of the sites, so all waited | 0 | 67 | 0 | 69 |
| Its own host was at least 20 ms late | 123 | 28 | 472 | 21 |
| Its link lost a datagram | 907 | 6 | 7 | 0 |
| It waited for others, or for a third round | 16 | 9 | 361 | 8 |

On the bad day, some LTE site misses 150 ms in most slots, in the simulator too. Most changes end at the action time that all have agreed on.

### Why the wired sites missed

**On the bad day, their own machine stalled.** The median machine lost 0.2 to 0.4 cores to steal time. But in a typical late slot, one to three machines lost 4 to 6 of their 8.
Half of the wired sites had decided after 61 to 68 ms, and 90% after 67 to 81. In the six runs, 3,421 of their 1.54 million decisions were late, or 0.2%:

| The late wired site | Decisions |
|---|--:|
| Had a stall of at least 20 ms itself | 2,846 |
| Had none, but another site of its machine had one. That machine also runs the relays of its zone | 544 |
| Was on a machine without a stall | 31 |

Those 31 were in 4 of the 244 late slots. So a stall now rarely reaches other machines, but one late site of 1,500 makes its slot a miss.
With f25f110d, 37% of the wired sites' decisions were late.

**`national` has no reserve.** Its slowest wired site decides at about 150 ms in the simulator. On the machines, the median wired site took 151 to 160.

The simulator reproduces both with the host delays of run 1. Its `national` has 1.3 ms more delay than declared on each link, for the real network.

| Scenario | Hosts | On time at the 1,250 wired sites | Time to shed | The same at undisturbed sites |
|---|---|--:|--:|--:|
| `bad-day` | Real | 61.5% | 475; 712 | 470; 712 |
| | One stall per slot | 61.5% | 513; 871 | 470; 478 |
| | The same, with all timestamps late | 66% | 499; 747 | 470; 479 |
| | Every wake-up | 41% | 507; 876 | 472; 477 |
| | The same, with all timestamps late | 38.5% | 518; 799 | 472; 478 |
| `bad-day-edge` | Real | 73.5% | 495; 798 | 471; 772 |
| | One stall per slot | 74.5% | 437; 1,228 | 349; 600 |
| `national` | Real | 0% | 588; 779 | 588; 779 |
| | No stalls | 96.4% | 406; 406 | |
| | One stall per slot | 0% | 506; 713 | 481; 539 |
| | Every wake-up, with all timestamps late | 0% | 542; 745 | 531; 745 |

### Why `national` acts late

**Single links are recorded as slow, and each lengthens the action time of all (RM1).** In run 3, 126 of the 214 slots with a draft had such a link.
There were 22 entries, of 18 to 61 ms, and none for the whole network. One entry of 44 raises the action time from 406 to 503, and one of 61 to 590. Spare time comes on top.

[The rule for stalling hosts](noisy-long-links.md#what-remains) was expected to leave only a host's first two stalls. **That was wrong.** Twelve of the 22 sites had a host delay of at least 8 ms in 13 or more of the last 64 slots.
Seven others had no host delay of 10 ms in the 3 s before, so they probably measured a peer's stall, or the real network.
The replay with every wake-up and late timestamps also records such links, in 425 of 756 drafts. The replay with one stall per slot and true timestamps records none.

Runs 1 and 2 printed no rosters. Their action times reached 848 and 1,163, which spare time alone cannot explain. Nor can it explain 712 for 15 slots in run 1 of `bad-day`,
or 772 for 12 slots in run 1 of `bad-day-edge`. No replay of these two raised the action time that far.

### What remains

- **One site's entry sets the action time of 2,500.** Better evidence alone has not ended the false entries. Nothing was changed after these runs.
- **Depth 2 took 6 s at the median, and up to 16.6 s, in runs 2 and 3 of `bad-day` (RM2).** It began before the first mass failure, and run 2 had the calmest machines.
  The first 60 slots of that seed take 1.9 s in the simulator. Run 3 also counted a healthy site out in 22 of the slots 57 to 88. Neither is traced. The times to shed of both runs met their targets.
- **With edge sites, wired links are recorded as slow even without host delays.** A simulation of 40 slots of `bad-day-edge` has such an entry in 63 of 138 drafts.
  Real run 3 had entries for 99 wired sites, most of 10 to 18 ms, and for no LTE site. They raised the action time by more than 7 ms in only 9 of 570 drafts. The cause is not traced.
