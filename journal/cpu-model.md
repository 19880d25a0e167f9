# CPU time in the simulator

## Problem

10,000 real controllers on 25 machines of 8 cores had no slot on time, and took 15 ms of CPU per second each, against
5 ms in a cluster of 1,000. The simulator, in which CPU time was free, had every slot on time.

## Options

| Option | Verdict |
|---|---|
| Time each engine call on the host | Not deterministic, and wrong: the engines of a shard share their trees |
| Give each engine its own topology, and count its work | 4 MB per engine at 10,000, so 40 GB |
| **Count inputs, outputs and used trees; multiply by fixed costs** | Chosen. The topology reports each item that a call uses, and the simulator keeps the keys of each process's cache |

## Calibration

The costs of shapes, trees, patches and layouts are the times of `BenchmarkTreeOfTenThousandControllers`, per
controller. On the busy virtual machine, those varied by up to a half between runs. The costs of a wake-up, a datagram,
a timer and a write are estimates. Only their sum was compared with real runs, of 200 controllers on 4 cores:

| Build | Real: cores, datagrams per slot | Model at factor 1 |
|---|---|---|
| Before the schedule's cost model | 1.18, 1,386 | 0.59, 1,059 |
| With it | 1.25, 1,628 | 0.84, 1,464 |

The real figures include the link emulation, the history and the HTTP proposals, on a host with a load of 100 to 200.
So a lab process on a busy host has a factor of 1.5 to 2. No idle host and no ARM processor was measured.

## What feeds the collapse

`ten-thousand-storm`, 50 controllers per core, 50 to 70 slots, one seed. All rows but the first have `clock_offset_ms: 2`.

| Factor | Further fault | On time | Valid | CPU per controller |
|--:|---|--:|--:|--:|
| 1.5 | | 98% | 85% | 3.2 ms/s |
| 3 | | 60% | 86% | 6.2 ms/s |
| 2 | Three links get 20 ms of delay | **16%** | **32%** | **12.3 ms/s** |

The first guess, that wake-ups alone saturate the cores and repairs then add to that, was wrong up to a factor of 3:
decisions only get later. But one recorded slowdown made every controller rebuild its tree before it forwarded the
decision, which takes 50 × 26 ms per core. That is a stall, after which the links are discovered again.
[Patched trees](tree-patches.md) remove that. Whether the real run had such slowdowns was not recorded, so this is a
sufficient cause with matching CPU time, not a proven one. A run at a factor of 5 was stopped during its warm-up.

## A processor that is 20 times slower

`ten-thousand-hurricane` with three slow links, a factor of 20 and patched trees has no violation. But only 66% of its
slots are on time, the slowest takes 762 ms, and the outputs are valid for 86% of the time. In a run of its first 40
slots, the rosters recorded up to 346 slowdowns where 3 were real. A datagram has the timestamp of its engine call's
start, and a patch takes 26 ms there, so receivers probably take the sender's CPU time for a delay of their own links.

Holding a call's datagrams for an immediate timer whenever the roster's conditions changed gave no clear gain, and was
dropped: 60% of those 40 slots were on time instead of 53%, but 69% valid instead of 75%, with 20 trees instead of 15.

## The simulator's own cost

`ten-thousand-hurricane` took 292 CPU-seconds and 8.4 GB. With identical histories it took 179 s and 4.5 GB after these
changes, whose shares come from the first profile:

| Change | CPU | Live heap |
|---|--:|--:|
| Cache a roster's tree, instead of counting the listed ring at each call | 11% | |
| Do not choose the committee again for each disk | 9% | |
| Merge sets, instead of a binary search for each member; track flaps by sets | 7% | 70 MB |
| Hash a cluster once for all history records | 4% | |
| Share the cluster file's record | 3% | 880 MB |
| Share the sectors of stored configurations | | about 900 MB |

Later changes of the protocol raised it to 5.1 GB. A GOGC of 60 from 5,000 controllers on gives 3.7 GB and 204 s.

At 1,000 controllers these gain little. That profile is flat: `roster.ParseID` leads with 3.5%, and since it is a few
shifts, the time is presumably the cache miss for the roster. A gain there needs fewer cache lines per engine.

## Next steps

- Repeat the run with a factor of 20. Datagrams now have [the timestamp of their send](ten-thousand-processes.md#changes).
- Calibrate each cost by itself on an idle host, and on an ARM computer.
- Charge the start of a process, and the decoding of a configuration.
- Each restart parses its stored configuration on the main goroutine: 13 s for 2,000 restarts at 10,000. Later epochs
  are not shared between engines either.
