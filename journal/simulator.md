# Simulator speed and the fault campaign

## Problem

A p99.99 claim needs 100,000 slots of 1,000 controllers, and the campaign needs 10 million slots of small clusters. The
aim was under 10 ms per slot at 1,000 controllers, in bounded memory, with identical results for one seed.

All times are from one 32-core host that ran other jobs (load average 3 to 80), so they are upper bounds.

## Speed

The first guess was that the event queue and HMAC would dominate. The first version therefore had a pointer-free 4-ary
heap, lazy timer cancellation and a keyed CRC. The guess was wrong about the rest: the queue took 3% of the time, and
the profile was flat, with the top entries being first touches of an engine's state (`GetNextWake`, a single field
read, took 3.5%). Consecutive events belong to different controllers, so nearly every event starts with cache misses.

| Option, `calm.yaml`, 300 slots | Wall time | CPU time | Per slot, with warm-up |
|---|---|---|---|
| One event queue | 9.25 s | 9.5 s | 30 ms |
| 16 shards in windows of one link delay, checker on its own goroutine | 4.71 s | 15.2 s | 15 ms |

One run each; the two changes in the second row were not measured apart. A 14,000-slot `storm.yaml` ran at 16 ms per
slot. The aim of 10 ms is missed. Only about 3.5 cores are busy: a slot has about 50 windows, each ends at a barrier,
and the checker needs 4 ms per slot on one goroutine. Not tried: spinning workers in place of a goroutine per window.

The shard count depends on the scenario alone and each shard has its own random stream, so a parallel run and a
sequential run write identical files; a test compares them. A coordinator chain kills from inside a shard and changes
the fault schedule, so the shards run in turn while one is armed.

## Memory

With the default retention, 100,000 slots would store 6.4 GB of 64-byte records. The simulator sets the retention to
4 million records in all, and reads each slot back for the durability check before it expires. In the 14,000-slot run,
resident memory stopped growing at 1.36 GB after about 7,000 slots.

## Campaign

- Draws were first seeded by a fault's index in the list. Removing one fault while shrinking a failure would then change
  the targets of all later ones, so they are seeded by `at_slot`.
- The first repair period was 12 s. The roster keeps a flapping controller out for 20 s by design, so it is 27 s.
- Several bit flips can hit both copies of a data directory's identity. The store then refuses to open, and asks for an
  empty directory. The simulator first reported this as a failure (5 of the first 100 seeds); it now acts as the operator.
- Overlapping drifts first added up, so repeats of a tolerated 100 ppm left the assumption without any fault record.
  Now the largest applies.
- A unit test first used a drift of 10% to see the action take effect. Valid outputs then differed for 92 ms before the
  controller was fenced. The promises assume 100 ppm, so the test now measures the cut-off's lag at 100 ppm. The
  campaign applies faster drift to a minority, up to the rate that the engine can detect in time.
- 150 runs (60,000 slots) took 72 s of CPU time, shrinking included. That extrapolates to about 6 minutes for
  10 million slots on 32 cores.

## Trunks, bursts and changing links

A trunk is shared by controllers in different shards. Shards by zone would keep it local, but a scenario with one large zone
would lose its parallelism. The trunks therefore advance on the main goroutine between windows, in two event queues. A
datagram can wait in its egress for longer than a window, so the order of the sends is not the order at the trunk: the
outbound queue takes only departures up to the window's start, and the inbound queue arrivals up to its end.

An outage is a pure function of the seed and the time, because the egress asks at the departure and the ingress at the
arrival, out of order. Outages on a fixed grid would meet a 250 ms slot at the same few offsets, so each starts at a random
offset of its interval.

## What the time outside the engine is worth

`storm` on 1,000 controllers with the engine of 9b27cf8, on a shared host. Of 67 s of CPU for 600 slots, the stores took 13%,
the recorder with the checker 7%, the scheduler and stack growth 10%, and the links and event queues about 6%.

| Change, 300 slots, three alternating runs | CPU, s | Wall, s | Kept |
|---|---|---|---|
| Before | 35.4 to 37.5 | 8.0 to 8.6 | |
| One goroutine per shard for the whole run | 34.3 to 35.4 | 7.2 to 8.1 | Yes. The history is identical |
| And `GOGC=400` | 33.9 to 36.1 | 7.7 to 10.0 | No: no gain for twice the memory |
| And records written only at the history sync | 31.0 to 31.4 | 6.9 to 7.9 | No: a kill then loses records that a real controller keeps |

One run keeps only 4 to 5 cores busy, because each window of 5 ms waits for its slowest shard. Several seeds side by side use a host better.

## The models, the checks and the draws in detail

| Part | Model |
|---|---|
| CPU | Takes no time |
| Sync | Half of `fsync_ms` plus an exponential tail; one at a time, and waiting writes merge. The history is synced once a second |
| Pause | The socket holds 256 datagrams. On waking, the engine gets them before its timer |
| Kill | Datagrams that have not left the egress are lost. A running sync has written but not synced |
| Coordinator chain | A random prefix of at most a quarter of the broadcast leaves |
| Authentication | A keyed CRC of the same size as the MAC |
| Configurations | They carry no names or addresses, so they are smaller than real ones |
| Retention | 4 million / `controllers` slots, at least 1,024, which bounds the memory of a long run |

The simulator also fails a run, with exit status 1, on what a history cannot show:

- an acceptor accepts two values in one ballot, also across restarts with any disk;
- a controller's status (live, output, valid) differs from what its events imply, at four random instants per slot. For
  500 ms after a clock fault, the status may expire earlier than the events stated, but never later;
- a running controller's value, armed or valid flag has changed without an event, or a process does not start with its stored output, invalid;
- the engine panics, as on a violated invariant, or its timer does not advance. The error names the seed and the time.

The campaign draws:

| Part | Draws |
|---|---|
| Cluster | 3 to 9 controllers in most runs, and 300 to 1,000 in 3%; t, `max_excluded`, zones, depth, clock offsets and sync time |
| Workload | `emergency` in 45% of the runs, with any share of the sites, each trend, lifetimes that lapse, and confirmation up to 8. Otherwise any other pattern but `file`, with proposals that stand for a slot up to a day or until lowered, and gaps |
| Policy | In a quarter of the runs: confirmation, a minimum hold, steps, restoration only on release |
| Network | In half of the runs: up to three declared or undeclared overrides (down to 64 kbit/s, up to 100 ms, cellular, lossy, tunnelled), trunks and bursts. Only a declared override lowers a budget |
| Faults | Up to 32 faults and commands, some repeating, from a random subset of the actions. In an emergency, a third come with the start or end of an event. In a quarter of the runs, commands race with a paused or cut-off site |
| Changes | In a quarter of the runs: up to three, with any keys, some with a rival. Up to four more faults hit each in progress. Removed controllers keep running, or are switched off; one can fail before its removal |
