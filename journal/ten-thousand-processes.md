# 10,000 real processes on several machines

## Question

At 1fb2fd03, 10,000 processes on 25 machines of 8 cores collapsed: no slot was on time, and a controller took 15 ms of CPU per second and 83 MB.
The simulator's CPU model attributes that to every controller rebuilding its tree on each roster change, and trees are now patched instead.
One host carries at most 3,000 processes, so it cannot show whether 10,000 now stay live, or what each of them takes.

They do not stay live. The next question is where their CPU time goes during the collapse, which takes a profile of a whole machine.

## First result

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

## First changes

| Change | Gain | Cost |
|---|---|---|
| From 2,000 members on, a network delay below 64 ms is rounded up to 8, 16, 32 or 64 ms for the tree | 4 trees for 63 values | Longer timeouts |
| After 3 changes, slowdowns change once per n/300 slots | At 10,000, one tree in 8 s, where there could be about 10 | A further slow link waits that long |
| Above 64 absent sites, a search waits 20 ms per site or until a status is read, and later sites join it | One new search in 5 s for 250 sites, instead of up to 20 | The first status after a mass outage can show shares as unknown |

Simulated with free CPU time, 130 slots of `national` have identical results. With 2,500 sites, 80 slow links and then an
undeclared 18 ms on all links, the median decision takes 222 instead of 194 ms, the median action 1,000 instead of
1,250 ms, and the validity is the same. The first two changes were removed again in the second series.

## Second series

All machines have 8 cores. Their tunnels add a round trip of 2 to 3 ms, and their processors differ between runs.
Each row is one run of `ten-thousand-hurricane`, so the gains below are not separated from the machines' variation.

| Question | Machines | Slots | On time | Valid | Cores | Largest process | Steal time of the worst machine |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1. What still grows with the cluster? | 25 | 140 | 0% | | 151 | 33 MB | |
| 2. The same, because 1 was launched after its start time | 25 | 200 | 0% | 3% | 125 | 48 MB | up to 49% |
| 3. Is it on time with half as many on each machine? | 50 | 160 | 34% | 81% | 82 | 27 MB | mean 42% |
| 4. And without brief slowdowns, across a rotation? | 40 | 1,000 | 12% | 31% | 77 | 43 MB | mean 29% |
| 1,200 sites on three machines of run 2 | 3 | 160 | 82% | 93% | 6.6 | 18 MB | |
| 1,000 sites on five machines of run 3 | 5 | 120 | 100% | 97% | 4.2 | 17 MB | |

**The targets are missed:** 99% on time, 25 MB, and 1.25 times the CPU time of 1,000 sites, which is 1.8 to 1.9 times here.
Runs 3 and 4 do not collapse, and have no violation. In run 3, 9,998 sites were live after 30 s, and all after 41 s.
In run 4, 9,900 were after 30 s, and never all. Its median process took 22 MB. 25 machines were not tried again.

Run 4 used the 40 of 46 machines with the least steal time in a test of 4 s. That predicted nothing: 21 of them then
averaged 10% or more. A slot is late if any controller is, so its result follows the worst machine:

| Longest host delay in the slot | Slots | On time |
|---|--:|--:|
| Below 50 ms | 21 | 20 |
| 50 to 100 ms | 228 | 89 |
| 100 to 300 ms | 397 | 8 |
| Over 300 ms | 354 | 0 |

The median controller decided after about 75 ms. Not all host delay is steal time: the slowdowns still changed about 50
times, and a patch delays every machine by 50 to 160 ms. Processes that waited beyond the pause allowance were counted
out in 312 slots, and outputs differed for up to 19 s. Why the validity is as low as 31% is not traced.

### The violations were the launcher's

Run 2 reported 742 marks whose holders "lacked level 0". The two holders that were looked up had decided 1.3 s before
the mark, but their records lay 14 s too late in their host's history. A launcher reads one controller after another, and
passed on whatever it had read. After a stall between two controllers, the second one's records thus overtook the first
one's. It now passes on only the records from before it began to read.

### Changes

| Change | Gain | Cost |
|---|---|---|
| A late datagram gets the timestamp of its send | Simulated, 400 sites at a CPU factor of 40: 3 weak controllers, all real, instead of 51 | A second tag |
| The link emulator's lateness travels in the datagram, not in shared memory | It reaches other hosts; not measured alone | |
| A controller echoes no delay of up to twice its own waits | Simulated, 200 sites at a factor of 100: no slow link instead of 2 | A late host hides a small delay |
| A delay must last one slot per 1,250 members | One change of the slowdowns in 20 slots (run 4), instead of in 7 (run 3) | At 10,000, a slow link is found after 2 s |
| A delay of all links patches the times of a shape | 3.3 instead of 22 ms; no rounding up | At 7 ms on mixed links, a schedule of 107 instead of 83 ms |
| Patches share their unchanged positions | A small one allocates 0.8 instead of 2.2 MB | No CPU time is saved |
| The next rotation gets one tree, not a patch for each roster | Those took 11% of a machine in run 2 | One patch in its first slot |
| A certifier looks for timeouts only after the pause allowance | That search took about 25 ms per round, simulated | |
| A late probe reply postpones no probe while decisions are on time | Run 3 readmitted only 23 sites per slot; not measured alone | |
| `check` handles a repeated list of excluded sites once | 9.8 instead of 15.3 s for 110 simulated slots | |
| A history's block refers to its recent lists | 15.6 instead of 20 s to rewrite run 2 | |

Wrong guesses:

- That correct timestamps end the false slowdowns. On one host, 100 processes of which 40 were starved reported none. But a
  tunnel is a process too, so a starved machine really does delay datagrams.
- That the declared shape suits any delay of all links. With 18 ms on mixed links it needs 184 instead of 135 ms. So from
  8 ms on, each power of two still has its own shape.

### Operators' commands

On the machines of run 4, with 500 sites down:

| Command | Time |
|---|---|
| The dashboard's snapshot, 844 kB; `/metrics` | 0.04 s each |
| `config show` | 0.45 s |
| `config apply` of one new name | 25 s. **The machines were saturated, and the sampled controllers had no decision for about 9 s** |
| `record --at`; `record` of 80 slots | 1.8 s; 3 s, for the 250 controllers of one machine |
| `check` of run 4, before the last change | About 5 minutes |

### `national` on one machine

Does it run without a violation on an idle machine of 32 cores? It does, but it is not on time. Two runs of 280 slots:

| Seed | All live | On time at wired sites | p50 | Slowest | Valid | Outputs differ | Cores | Longest host delay |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 5102 | 29 s | 10% | 176 ms | 1.7 s | 97% | 0.4 s | 12.3 | 0.8 s |
| 5104 | 23 s | 3% | 180 ms | 10.6 s | 91% | **6 s** | 12.6 | 2.8 s |

Both begin under a stride of 2. Both stall from slot 40 on, where 50 sites are cut off as the first emergency begins; that
is not traced. In a profile of the first, X25519 for peers met for the first time took 11% of the controllers' time.

### 300 starved processes

`repro/scale/starved_hosts_recover.py` had valid outputs after 1.2 to 4.5 s in 12 runs on that machine, four at a time. On a
busy host, 8 of 10 runs took 1.3 to 3.6 s, one took 5.2 s, and one ended with an error. There, `bdb42379` took 1.9 to 3.9 s
in 6 of 8 runs, and the other two ended with errors. So no gain is shown, and T6 stays open.

## Next steps

- Measure on machines without steal time. With it, no run can show 99%.
- Trace the validity of run 4, and the stall of `national`.
- Decode a new configuration off the event loop, and at different times on different controllers.
- A small patch still walks the whole tree in `certificate_time.go`, which is 40% of its time. A patch of 200 slowdowns
  copies nearly all positions.
- Trees are about two thirds of a start, and half of that is the digest's sample.
- A rotation raises a process's memory by about 6 MB.
