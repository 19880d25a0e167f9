# A controller's CPU time

## Problem

The storm on 1,000 processes took 4.7 cores at 1fb2fd03, and 5.8 with site keys and the new holds. The target is 3 cores, or 0.77 ms per controller
and slot, and 0.5 ms for `national`. **Neither is reached:** these changes save about 16%.

All runs are real processes, with data on tmpfs, on a virtual machine with a load average of 25 to 260. Separate runs differ by more than most
gains, so the variants were assigned at random to the controllers of one cluster, each from its own copy of the binary. A gain is that of the
median process, and is uncertain by 1 to 2%. Variants that shared one file looked 7% cheaper, probably because they shared its cache lines.

## Roofline

A process sleeps for tens of milliseconds, so each wake-up starts with cold caches. A trace of the 70% least busy of 300 processes in a storm, before the flush timer's fix:

| Wake-up | Per slot | µs each |
|---|--:|--:|
| A decision or an output change, with its flush | 1.75 | 232 |
| Another datagram, or a timer of the engine | 2.84 | 115 |
| The emulated link sends | 2.19 | 92 |
| The runtime's monitor thread | 6.35 | 38 |
| The runtime's poller, with nothing to do | 1.19 | 48 |
| Syncs, reloads, logs and HTTP | 0.38 | 240 |

An empty wake-up thus takes about 40 µs here. A leaf in the storm needs a decision, an emulated acknowledgement, a verdict and the slot boundary, and each of its two flushes
wakes the monitor thread twice. That is 0.32 ms before any work (computed). The floor of 0.07 ms is that of a C program without link emulation or protection from a stalled disk.

## Changes

| Change | Gain by itself |
|---|---|
| The flush timer is expired, not stopped. The runtime removes stopped timers only once they are a quarter of its heap, so in processes with a few other timers each flush cost four more wake-ups | 6% |
| No inner `epoll_pwait`, and one `clock_gettime` per wake-up instead of three (measured together) | 5% |
| Pair keys without allocation; an unchanged key file is not parsed; the committee's secrets first | 4% |
| One decoding of a slot's state instead of four | 4% with 40 holders for half of the time |
| Reused checkpoint buffers, and short first pages in the search for absent sites | 0% in a run of 25 s. They were 3% of a profile |

A storm of 240 processes on four cores, three alternating pairs of 100 slots, at f343c025 with and without these commits. The counts are from a fourth pair.

| | Without | With |
|---|---|---|
| Cores | 1.27, 1.32, 1.23 | 1.07, 1.02, 1.11 |
| Decision, p99, ms | 145, 171, 136 | 131, 117, 115 |
| System calls per controller and slot | 113 | 75 |
| Context switches | 23.3 | 16.9 |

**Site keys** were 14% of the profile. No secret was derived twice. But roles rotate, so the simulated storm meets about 500 new pairs in each of its first 100 slots.
The rest was the background derivation, HMAC states, and a scalar multiplication at each reload of the key file. Derivation on first use remains, and took 8% of
a profile in the first 15 s of a late-running storm of 1,000. That it caused the higher p99 is likely, but was not isolated on an idle host.

## Rejected

| Option | Result |
|---|---|
| Huge pages for the heap; for the text | 1 to 4%, for 1 MB more; nothing |
| Reloads on a wake-up of the loop, or after a flush, instead of on a timer | 0%; 1% |
| `GOGC=400` | 0% in 15 s |
| Inline writes, which never wake the monitor thread | 8% with one flush per slot. A stalled disk then blocks the loop. Only that thread can take the P from a blocked call |
| A fixed set of repair peers | Wrong guess: pulls cause 2% of the new pairs. Not built |
| The sockets directly in the runtime's poller | It also waits for writability, which each transmitted datagram signals. Not built |
| The emulator sends at once, and sets the receiver's timer; or the launcher sends for all | At most the 13% that all link emulation costs. Only the lab would gain, and it would no longer run the controller's own receive or send path. Not built |

[The second attempt](controller-wake-ups.md) built the last option, and measured the floor again.
