# A controller's wake-ups

## Problem

After [the first attempt](controller-cpu.md), the storm on 1,000 processes took 5.3 to 5.9 cores. The targets are 3 cores, and 5 for `national`.
**Neither is reached.** All figures are from real processes with data on tmpfs, on AMD EPYC virtual machines without performance counters.

## Roofline

A site in the storm receives six datagrams per slot, at separate times, and has about two timers. The earlier floor of 0.07 ms assumed three wake-ups.
250 processes of a C program with eight wake-ups, eight receives and six sends per slot, and nothing else, took **0.39 ms** each on four cores of a busy host.
That is 1.5 cores for the storm, and about 4 for `national`, which has seven datagrams per site.

| Part of the storm's profile, after the first change below | Share |
|---|--:|
| The engine. In the simulator, with warm caches, it takes a fifth of this | 29% |
| The runtime's scheduler, `epoll_pwait` and the context switch | 16% |
| Sends, receives, timers and the link model | 14% |
| Writes, and the monitor thread that they wake | 15% |
| Key agreement, which falls as the pairs meet | 5% |

Only key agreement has a single function above 2%. The profile attributes about 0.1 ms to each datagram.

## Changes

Each gain is from two clusters of 60 to 150 processes that ran at the same time on the same four cores.

| Change | Gain by itself |
|---|---|
| One wake-up per emulated datagram | 12% in a storm, one pair. Only the lab gains |
| Four decisions share a write of the history (42c0e9e9, **reverted**) | 2% in a storm, one pair. Without the lab and without proposals, 11 to 15% in three pairs: 0.54 to 0.47 ms, and 7.8 to 6.1 context switches |
| The action delay is read without parsing the roster's ID | Measured with the previous row. It was 1.8% of the profile, and 15% of the engine in the simulator |
| Eight cached states instead of four | 3% of the profile of a smaller `national` |

**The emulation.** The sender gives a datagram to its socket at once, and sets a timerfd of the receiver to the arrival time. The socket itself wakes nobody.
Every process inherits all timers, because `pidfd_getfd` needs the permission to trace a sibling. The kernel's own pacing needs a queueing discipline, and so privileges.
Timers do not cross hosts, so there the sender still holds the datagram. A sender that is stopped between choosing and setting a time delays that receiver until its next wake-up.

**The history.** Each decision was written before its report, but reports to clients now wait for a sync of their own. A new checkpoint or output still waits for its write,
so a storm, which changes both in every slot, gains little. Wrong guess: that a kill then loses only what peers replace. A killed site's own record lacked its output for the last slots,
which `repro/reports/record_hides_outputs_after_clock_fault` found. The results below precede the revert, so the storm now takes about 2% more.

## Results

The builds ran alternately on 32 cores. The later ones also have other changes, such as 14% fewer datagrams in the storm.

| Scenario | bdb42379, cores | Afterwards |
|---|---|---|
| The storm, 120 slots, at 535ee0d2 with branch `next-cpu` | 6.37, 5.66, 6.17 | 5.50, 5.09, 5.04 |
| `national`, 90 slots, with pinned processes, on a machine with steal time | 24.2, 16.5 | 14.8, 16.9 |

So the storm gains 14%, which is about half of what the parts predict. That difference is not traced. Machines differ too: another one ran bdb42379 on 5.33 cores.

## Rejected

Single runs of the storm on 1,000 processes and 32 cores, unless stated. Two runs of the baseline took 5.16 and 5.31 cores.

| Option | Result |
|---|---|
| Each controller pinned to one CPU | 4.64 cores. But the worst host delay doubled, and outputs differed for longer in all three comparisons (13 against 0 ms on a quiet host). Only the lab would gain |
| Pinned to four CPUs | 5.13 |
| No write until the output changes | 5.06. A kill could then lose the checkpoint of a confirmed hold |
| That, and writes on the event loop | 4.67. A stalled disk blocks the loop |
| Huge pages for the heap | 6% with 100 processes, and between nothing and 8% with 1,000, for 3 to 6 MB each |
| Shared huge pages for the text; reading the engine's 400 cache lines at each wake-up | Nothing, with 100 processes. Wrong guess: that serial cache misses explain the cold engine. Branch prediction is the next suspect |
| One thread that blocks in one system call | Not built. A raw call keeps its P, so the monitor thread polls; any other call wakes that thread. It [was measured](event-loop.md) at three times the cost |
| `sendmmsg` | Not built. The time is in the UDP stack, and not in the call |

## A third profile

After [the syncs were reduced](syncs-per-change.md), the aim was to halve a leaf's 1.2 ms per changing slot. **Nothing was gained.** A storm of 250 processes on ext4, from 22 to 34 s after the start:

| Part | Share |
|---|--:|
| The engine, with 6% for the key agreement of pairs that meet for the first time | 34% |
| The scheduler and `epoll_pwait` | 13% |
| The two flushes of a slot, and the monitor thread that they wake | 10% |
| Sockets and the link model | 11% |
| Garbage collection | 5% |
| Syncs | 2% |

No caller has over 0.4% for its allocations. Five clusters of 100 processes then ran at the same time on four busy cores, three times, for 200 slots:

| Variant | ms per controller and slot |
|---|---|
| Unchanged, two copies | 1.10, 0.97, 1.01; 1.08, 0.91, 0.97 |
| `GOGC=off`, the limit of any saving in collections | 1.09, 0.96, 0.97 |
| No shrinking of stacks | 1.09, 0.89, 0.97 |
| Profile-guided optimization, with the merged profiles of 250 processes | 1.21, 1.08, 1.08. Wrong guess: that it would help cold caches. It also adds 2 minutes of CPU time to a first build |

## A fourth profile

The targets were 0.6 ms for a leaf's changing slot, and 0.3 for a steady one. **The first is not reached.** `repro/benchmarks/cpu_by_role.py` ran two clusters of 100 processes at the same time on six
cores of a busy Xeon, with the data on ext4. Each pair is the median leaf before and after, in ms per slot.

| Change | Pairs | Gain |
|---|---|--:|
| No wake-up at an action certificate's `NotBefore` once the slot has a named mark, and none for an empty report of peers | Changing: 0.81 to 0.78, 0.81 to 0.75, 0.72 to 0.67 | 6%, and 1.3 of 21 context switches |
| The stride and the action delay are read without parsing the roster's ID | Changing: 0.70 to 0.69, 0.76 to 0.75, 0.75 to 0.76 | Within the noise. The profile had predicted 2% |
| Both | Steady: 0.37 to 0.35, 0.33 to 0.30, 0.31 to 0.30 | 5%, and 0.4 of 7.2 switches |

These figures are below the 1.2 and 0.57 of 400 processes mainly because the cluster is smaller. On 1,000 processes the storm gained 1%, which is within its noise.

A changing leaf now wakes six or seven times: for the slot's start, three copies of the decision, the certificate, often a separate verdict, and the action. Its two flushes wake the monitor thread four times.
The C program above takes 0.39 ms for eight wake-ups. So what stands in the way is the number of wake-ups, and each remaining one buys a promise:

| Option | Why not |
|---|---|
| Start a slot with its first datagram | It puts that work before the forwarding, delays the flags of a fence, and ends the measurement of the host's delay |
| A raw write with a watchdog thread, instead of the monitor thread | A raw call blocks garbage collection, so a long stall of the disk would still stop the loop |
| io_uring | ext4 passes each buffered write to a worker thread, which is two switches again. Not measured |
| Fewer allocations | A leaf allocates 14 kB per slot, and no site has over 13% of that. Its page faults are 14% of the first minute's profile, but `GOGC=off` gained nothing above |

## What is left

Fewer datagrams per site. After that: decoding an unchanged table of holds (4% in `national`), a faster X25519, and each slot's roles (1.5%).
