# 10,000 real processes on several machines

## Question

At 1fb2fd03, 10,000 processes on 25 machines of 8 cores collapsed: no slot was on time, and a controller took 15 ms of CPU per second and 83 MB.
The simulator's CPU model attributes that to every controller rebuilding its tree on each roster change, and trees are now patched instead.
One host carries at most 3,000 processes, so it cannot show whether 10,000 now stay live, or what each of them takes.

They do not stay live. The next question is where their CPU time goes during the collapse, which takes a profile of a whole machine.

After the changes below: do false slowdowns and new trees still occur among 10,000 processes, and what else in a
controller's CPU time and memory grows with the cluster? The simulator has no Go runtime, storage or tunnels.

Machines with 400 processes had up to 48% of steal time. Does the cluster stay on time with 200 on each, and which
slowdowns are still reported?

With 200 on each it stayed live, but brief queues were recorded as slowdowns. Without those, are 1,000 slots on time,
including a rotation? How long do the operators' commands take on such a cluster?

Does `national` run without a violation on one idle machine of 32 cores? The development host is saturated.

## Result

Do 10,000 real controllers stay live with [patched trees](tree-patches.md)? No. `ten-thousand-hurricane` ran twice on 25
machines of 8 cores:

| Build | Valid | Cores | Largest process |
|---|--:|--:|--:|
| `1a1f9b45` | 21% | 125 | 59 MB |
| `a28261c9`, seed 5101 | 47% | 124 | 51 MB; typically 30 MB |

The second run had no slot on time, and a few sites were not live after 65 s. On 24 machines, a controller's record ring
overflowed, so the history is incomplete. The checker reported 31 violations. Those that its summary lists are all marks
for which a controller "lacked level 0", and all those controllers ran on one machine that had lost records. That
probably explains them, but only a run with a complete history can show it.

## Profiles of whole machines

| When | Largest costs |
|---|---|
| Start | Trees 21%, decoding the lab's settings 19%, comparing the cluster file with its epoch 8% |
| Before any fault | Trees 20 to 23%, about half of it new shapes |
| After 250 sites were killed | Searches for their last contacts 24%, garbage collection 11% |

A new shape on the event loop means that the slowdown of the whole network had changed. The sending process emulates a
link's delay, so a late host looks like a slow link. The [CPU model](cpu-model.md) has neither that effect nor the searches,
which is why it showed patches as sufficient.

## Changes

| Change | Gain | Cost |
|---|---|---|
| From 2,000 members on, a network delay below 64 ms is rounded up to 8, 16, 32 or 64 ms for the tree | 4 trees for 63 values | Longer timeouts |
| After 3 changes, slowdowns change once per n/300 slots | At 10,000, one tree in 8 s, where there could be about 10 | A further slow link waits that long |
| Above 64 absent sites, a search waits 20 ms per site or until a status is read, and later sites join it | One new search in 5 s for 250 sites, instead of up to 20 | The first status after a mass outage can show shares as unknown |

Simulated with free CPU time, 130 slots of `national` have identical results. With 2,500 sites, 80 slow links and then an
undeclared 18 ms on all links, the median decision takes 222 instead of 194 ms, the median action 1,000 instead of
1,250 ms, and the validity is the same. **The effect on real processes is not measured.**

## Next steps

- Repeat the run. The first slowdown of the network still costs every controller a complete tree, which is over a second
  for 50 of them on one core. A roster that a coordinator makes in a stall bypasses the interval.
- Keep the declared shape under a slowdown of the network, and shift its times instead of deriving them again.
- Pass the lab's settings in a binary form, and skip the comparison when the epoch is the cluster file itself.
