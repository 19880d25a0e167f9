# How a cluster leaves a stall

Roles and timeouts follow the roster, and correcting the roster needs decisions. A model's review proposed that a stall depend only on the committee and the slot number.

| Proposed rule | Outcome |
|---|---|
| Rotate the coordinators through the acceptors | Built, in three of five slots: [S3](bug-s3-added-sites-stop-cluster.md) |
| Keep a draft until it is decided | Built, at the certifier. Alone it left 7 of 8 runs on 64 kbit/s fenced: [S1](bug-s1-t-dead-fence-survivors.md) |
| Let timeouts expire once a majority of the acceptors has acknowledged | Built: [S16](bug-s16-mass-outage-not-counted-out.md) |
| Cycle through levels of longer timeouts, and record the successful one | Not built. In the traces, stalls did reach decisions. What failed was the time after them, so the [action delay rises](bug-s6-fenced-after-the-faults.md#the-rising-action-delay) instead |

## Tried without gain

All runs are simulated.

| Option | Result |
|---|---|
| The newest roster's roles in two of three phases of a stall | 24 of 72 runs failed, against 23. With 62 of 72 links narrow, 47% valid against 54% |
| Long drafts only in every eighth slot while nothing is marked | 56 and 68% valid on the network of S10, against 59 and 71% |

## What is left

Large clusters on links of 128 kbit/s or less, or on a nearly full trunk, can stay congested. Queues look like slow links and crashes, and the long rosters that record those keep the queues full.

The scenario files were last run before the final three fixes, on their own seeds only. A pass can be a moved draw.

| State | Seeds |
|---|---|
| Pass | 5000700, 5005163, 5008610 (with its fix), 5013848, 5014078, 5015827, 5019648, 6002633, 6003007, 9500818, 9501916, 9601635, 9601791, 9603482, 9604363 |
| Recovers, but exceeds the cost bound | 9600748 |
| Many or all are fenced or disarmed: congestion as above | 5009488 (passed at bdbd3e2; on other seeds both are valid for two thirds of the time), 5024497, 6001110, 9600619, 9603100, 9603456. 5008240 started in one of its last three runs |
| All are fenced: only controllers outside the committee are fast, and those do not vote on the rate. Read, not traced | 5000651 |
| One to three are fenced or disarmed. Not traced; most have bursts of loss, or a link of 64 or 128 kbit/s | 5002195, 5004538, 5007572, 5009327, 5011825, 5019651, 5023273, 6000066, 6001309, 6004383, 9501923, 9602245 |
| All outputs lapse for single slots. Not traced; see [S20](bug-s20-outputs-invalid-after-the-faults.md) | 5006825, 5022273, 5022529, 6002138, 9600375, 9603205 |
| A change of the committee waits for disks | 5000314 |

**S10 is not fixed.** It has the same cause as the congested group. On 2 of 6 seeds, acting still takes 10 to 15 s. **S21 was not reached.**

On new seeds, 3 of 1,000 runs with permanent kills failed to recover at bdbd3e2, and none now. Of 2,000 runs with up to 100 controllers, 1 did then, and 3 now; two of those have a change that stays in preparation.
No campaign of large clusters was run.
