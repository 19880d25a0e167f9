# How a cluster leaves a stall

Roles and timeouts follow the roster, and correcting the roster needs decisions. A model's review proposed that a stall depend only on the committee and the slot number.

| Proposed rule | Outcome |
|---|---|
| Rotate the coordinators through the acceptors | Built, in three of five slots: [S3](bugs/s3-added-sites-stop-cluster.md) |
| Keep a draft until it is decided | Built, at the certifier. Alone it left 7 of 8 runs on 64 kbit/s fenced: [S1](bugs/s1-t-dead-fence-survivors.md) |
| Let timeouts expire once a majority of the acceptors has acknowledged | Built: [S16](bugs/s16-mass-outage-not-counted-out.md) |
| Cycle through levels of longer timeouts, and record the successful one | Not built. In the traces, stalls did reach decisions. What failed was the time after them, so the [action delay rises](bugs/s6-fenced-after-the-faults.md#the-rising-action-delay), and [leases outlast skipped slots](skipped-slots.md). Fewer attempts were [tried on long links](bugs/s6-round-trip-longer-than-a-slot.md) |

## Tried without gain

All runs are simulated.

| Option | Result |
|---|---|
| The newest roster's roles in two of three phases of a stall | 24 of 72 runs failed, against 23. With 62 of 72 links narrow, 47% valid against 54% |
| Long drafts only in every eighth slot while nothing is marked | 56 and 68% valid on the network of S10, against 59 and 71% |
| At most two datagrams per slot behind a queue of 750 ms | 9 of 27 overloaded runs failed either way |
| One pull of a verdict while nothing is marked | 6 of 23 failed either way |
| A margin after two lapses instead of three, where the action delay is long | 4 of 24 seeds of 42000037 failed, against 3 |

## What is left

This section and the following ones predate the [stride](stride.md) and the [overload states](overload-states.md).

No single rule keeps the load below what the links carry. Only background requests halve under overload; the loops in consensus and repair were removed one by one.
A cluster beyond its capacity keeps deciding, but with an action delay of 15 slots, and with outputs that are often invalid.

| State | Seeds |
|---|---|
| Often fenced: 128 kbit/s or less, with 200 to 1,000 controllers or a committee of 61 | 9600619 (S13), 14000499 (S6), 5007572, 11003957 |
| Often fenced: nearly t are dead, and each quorum needs acceptors on 64 kbit/s | 14001474 |
| A few are fenced at times, on such links | 5004538, 5008240, 11003565, 12001491 |
| Single slots lapse under bursts of 100 ms | 5019651, 42000037 |
| Outputs lapse for 22 ms at each change after a clock's correction ([S15](bugs/s15-asymmetric-link-fences-site.md)) | 14000296 |
| Single slots lapse. Not traced; later builds pass it and the next 5 seeds | 14000794 |
| After a gap under an action delay of 15, outputs stay disarmed for 10 s although every slot is marked. See [N149](bugs/n149-withholding-after-overload.md) | 9600619, 12001491 |
| Recovers, but exceeds the cost bound | 9603456, 12000044 |
| Failed earlier, and was not run again | 12000245 |

These were traced. None is shown to be impossible, because the figures include repairs and later rounds.

| Seed | The full link, over the last 100 slots |
|---|---|
| 14000499 | The trunk of the only fast zone sends 29.9 of its 31.25 kB per slot: 12.7 of proposals, 6.2 of verdicts, 4.5 of decisions and 2.7 of rosters. Its queue is measured as a delay, so the roster keeps changing |
| 9600619 | One of the few sites with a large budget sends and receives 3.87 of its 4 kB per slot. Offers take 1.2 kB in each direction, and reports 1.1 kB of the ingress. The state has about 115 bytes |

On 8 seeds of 14000499, outputs were valid for 43% of the time. With measured delays capped at 20 ms it was 31%, and with only four of five coordinators proposing as well 55%, but 5 seeds still failed. Neither was kept.

Most seeds were run once, so a pass can be a moved draw. **S21 was not reached.**

| New seeds, on builds from the last hour of these fixes | Runs | No recovery |
|---|--:|--:|
| Up to 100 controllers | 4,266 | 2, of which 1 is fixed |
| The same, with permanent kills. Earlier failures among these seeds had guided fixes | 2,000 | 4, of which 1 waits for disks |
| At least 300 controllers | 34 | 1 (12002399, not traced); earlier builds had 3 in 61 others |

## Campaigns after the second round of S16

These ran on several builds of that round. The aim of no failure in 20,000 small clusters and 2,000 with permanent kills is not met, so `--permanent-kills` stays a separate mode.

| New seeds, up to 12 or 32 controllers | Runs | No recovery | Other failures |
|---|--:|---|---|
| Default | 5,348 | 77001520 (N164); 77002453, which resembles S15 | The round bound on 64 or 128 kbit/s, 3 times. 77000212 is an error of the checker ([N245](bugs/n245-checker-misses-an-action-delay.md)) |
| Permanent kills | About 2,630 | 75001265 (S15); 75001142, whose only reporter of a slot died after most others had restarted (D4) | The round bound on 64 kbit/s, once. 73000186 ([N244](bugs/n244-omitted-write-keeps-the-floor.md)) and 73000994 ([N243](bugs/n243-bounded-write-cancels-an-order.md)) shed too much |

The campaign ends every slow disk and partition before it checks the recovery, and never keeps more than t down. So it could not find S16, N160 or N163.

## The scenarios that failed at bdbd3e2

At 10b679f, 65 of those 82 files pass, in one simulated run each. The first violation of each other run is a bound, or there is none.

The runs without a recovery were traced later, and most were run again after their fixes.

| Failure | Seeds |
|---|---|
| All are fenced: every site writes on 128 kbit/s (S13) | 9600619 |
| Most or all links are far narrower than declared (S6). The action delay stays near 15, and outputs are valid for 54 to 70% of the time. 5004538 ends with 6 sites fenced, and 5024497 with a gap in a history. 9601635 passes on 6 of 6 seeds, but no fix aimed at it | 5004538, 5024497, 9601635 |
| Single clocks are not verified on 64 kbit/s ([N272](bugs/n272-probes-exceed-the-clock-bound.md)). 5008240 passes. 5007572, where 790 sites write, still ends with 3 sites fenced | 5007572, 5008240 |
| Bursts of loss under long values ([N274](bugs/n274-bursts-delay-long-values.md)) | 5019651, 6001309 |
| The scenario never starts an acceptor that its change adds ([N273](bugs/n273-campaign-kills-an-added-acceptor.md)) | 9604402 |
| The round bound or the deadline (T1) | 5004440, 5016372, 6003227, 9500279 |
| The cost bound or a budget (T2, T3) | 5000254, 5009126, 9405151, 9600748 |

At d76d5ac7, 62 pass. Single runs move with the draws, and those that are new in this list were not traced.

| Failure | Seeds |
|---|---|
| Sites are fenced at the end | 5004538 (1 of 1,000), 5007572 (361 of 1,000), 6000066 (2 of 271), 6001110 (46 of 637), 9600619 (79 of 296), 9603456 (10 of 760) |
| An output lapses, a history has a gap, or a change is not in force | 5019651, 6001309, 5024497, 9604402 |
| The round bound or the deadline | 5004440, 5014984, 5016372, 5022600, 6003227, 9500279, 9604005, 9604216 |
| The cost bound or a budget | 5000254, 9405151 |

Seed 89000203 of the default campaign fails too: among 850 sites, some are disarmed for 2 to 3 ms. Its cause was not found.
