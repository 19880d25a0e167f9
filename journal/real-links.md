# The lab outside the node, and the link model on real processes

## Wrapping the host

The node had 20 or so references to lab state. It now takes a clock, a transport, a file system and an observer, and `labhost` wraps them.
`slow_disk` thereby delays each file sync instead of each group of syncs. A wake-up that only sends a held datagram no longer enters the node, and
a clock reading within 1 ms of the last needs no system call. These were measured only together, on 150 processes pinned to 2 cores, alternately,
with the engine of 9b27cf8 and on a host that other jobs used:

| Version | Cores | Decision p50, ms | Steal time, cores |
|---|---|---|---|
| 9b27cf8 | 1.17, 0.89, 0.82 | 139, 97, 94 | 4.8, 1.2, 0.8 |
| Wrapped, with the host checks | 1.03, 0.90, 0.86 | 117, 99, 95 | 3.5, 3.1, 0.4 |

The difference is within the noise. In a profile, the scheduler and `epoll_pwait` took 32%, `sendto` 17%, the engine 12%, lab records 4% and clock
readings 2%. So the cost is in waking up, twice per datagram. Merging the timers of nearby datagrams would save wake-ups, but would change
the link's delays, so it was not done.

With the component engine, the lab's records took 6.4% of the samples, most of it in `encoding/gob`. They are now copied as their non-zero words.
On 150 processes pinned to 4 cores, alternately: 0.80, 0.77 and 0.79 cores before, and 0.75, 0.77 and 0.77 after. That is about 0.3 ms per datagram,
all included, so 1,000 processes extrapolate to 4.5 or 5 cores on this virtual machine. No larger run was made.

## Links that change

A datagram's delay depends on both ends, so every process needs every change. A command to each process would queue behind a paused one, and
would have to be replayed at each restart. The links are in memory that all processes map: an append-only table of profiles, and an atomic
index per controller. A process copies them when a counter has changed.

## Trunks

A trunk queue is one atomic word in the same memory. It serves datagrams in the order of the calls, so each must be offered when it arrives, not
when the engine sends it. Otherwise a relay's burst would reserve the trunk ahead of its neighbors' earlier datagrams. A datagram between zones
therefore costs four wake-ups instead of two. The receiver runs the inbound queue, so that zones can be on different hosts. A test compares the
delivery times with a stage-by-stage reference, exactly.

What differs from the simulator: a datagram to a dead controller does not load the inbound trunk, and one to a paused controller loads it late.

## Requests

The checker needs each request that starts or ends a hold. A kill or a pause can come between a request and its reply, so the controller records
it, not the launcher. A release is recorded before the call, because the call returns after its effect.

## Real against simulated

The shipped scenarios, scaled to 100 controllers, t = 4 and 10 zones, for 100 slots; one run each. No run violated a promise, and the
API confirmed every proposal before its cut-off.

| Scenario | Decision p50, ms: simulated, real | p99, ms | Datagrams per slot | Cores |
|---|---|---|---|---|
| tiered | 69.8, 72.5 | 110.3, 108.6 | 400, 401 | 0.73 |
| cellular | 89.8, 93.9 | 99.7, 105.0 | 451, 455 | 0.89 |
| trunks | 67.0, 70.5 | 90.6, 93.2 | 417, 432 | 0.92 |
| narrow | 140.6, 145.8 | 172.9, 184.5 | 594, 628 | 0.91 |
| quiet | 64.8, 69.7 | 81.0, 90.3 | 289, 299 | 0.46 |
