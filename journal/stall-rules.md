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
