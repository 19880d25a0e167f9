# The first slots of 1,000 processes on one host

## Problem

At 8e107f50, `gridpact up` missed 4 to 7 of 100 slots, and the storm had 99.43% of 3,000 on time. All runs below had an idle AMD EPYC virtual machine with 32 cores, and the data on ext4. Builds alternated.

Wrong guess: that the action certificates caused it. In runs of 20 s, `up` missed 4, 4 and 0 slots at 0e8e1d1a, before them, and 3, 2 and 4 after them.

## Causes

In six storms of 480 slots, every late slot was among the first five.

1. **A stride from the start.** The start saturates the host for about 5 s, so the cluster rightly halves its rate. It needs eight timely instances to return, and the launcher began as soon as all were live.
2. **Syncs on the one disk.** The first four changes count as [isolated](syncs-per-change.md). `strace` on a leaf shows two syncs in measured slot 1, one each in slots 2 and 3, and a new `birth` in slots 1 and 5.
   The worst host delay, which includes a vote's sync, is 60 to 100 ms in those slots even of a good run, against about 20 later. So the votes probably queue behind those syncs.

## Options

| Option | Verdict |
|---|---|
| End a stride sooner | It would change the protocol for an overload that separate machines do not have |
| Spread or omit the syncs of isolated changes | It weakens what a power cut can lose, only for the lab |
| Run the workload during the lead-in | It would hide the first change after a quiet time, which is the real event |
| **The launcher waits until the start's stride has ended** | Chosen. The wait is bounded, so a host that stays overloaded still shows |

`up` also waits for the least action delay, and for six slots of its proposals, so it prints none of the first changes. This moves the start of the measurement; no controller became faster.

## Results

| | Before | After |
|---|---|---|
| `up`: late slots | 3, 3 and 2 of about 105 | 0 of 91, 100 and 94 |
| `up`: seconds until the first slot | 9.3, 7.5, 8.2 | 12.1, 10.0, 11.4 |
| Storm of 80 slots: refused by a stride | 1, 0, 2, 2 | 0, 0, 0, 0 |
| The same: late otherwise | 0, 0, 0, 0 | **0, 0, 1, 6** |

The late slots of the last row were 2, 4 to 6 and 16 to 18, with host delays of 75 to 245 ms. Those from 16 on are not traced. Four runs do not show whether the wait makes them more likely:
without it, two of six storms of 280 slots had 6 and 19 late ones, both with steal time.

**The targets of 99.9% and 5.7 cores are not shown.** No storm of 3,000 slots was repeated. It takes 7.0 to 7.2 cores, against 6.9 to 7.1 at 8e107f50; [the wake-ups](controller-wake-ups.md#a-fourth-profile) stand in the way.
