# Gateway CPUs

## Problem

A substation gateway is 10 to 40 times slower than a server core. The simulator showed two cliffs at a factor of 20:

- A site decoded a new configuration on its event loop. That blocked it for 350 ms at 2,500 sites, which ends its lease.
- The schedule knew only the links. With 100 Mbit/s and a budget of 1,024, it gave one site 600 datagrams in a slot, and 1,000 sites shed in 495 ms instead of 194.

All figures of clusters are simulated, unless they say otherwise. `gateway-cpu` has 2,500 sites, a factor of 20 and one change.

## Background tasks

| Option | Verdict |
|---|---|
| Decode in the node only, and pass the result in | The simulator would need a second model of when a site is ready |
| Extend the overlay's hook, which started a goroutine from inside the engine | The simulator never set it, so it confirmed a change before it had paid for the topology |
| Cut the work into steps of a millisecond | The JSON and Zstandard libraries cannot be suspended |
| **The engine returns tasks among its effects** | Chosen. Both drivers run the same closures, and the hook is gone |

Tasks encode a payload, decode it, build a topology, and build the tree of a rotation. The node decodes the attachment in the same goroutine.
A download is frozen while it is decoded, and still serves its chunks. A missed epoch comes into force only with its topology.

The engines of a simulated shard share their topologies, so a prefetch is built once, and each engine is charged for it.
The node adds a P for each running task, also on one core: the Go runtime preempts a goroutine after 10 to 20 ms, and the kernel a thread within its slice.
A lower priority for that thread was rejected, because a garbage collection would wait for it.

## A schedule that knows the processor

| Option | Verdict |
|---|---|
| Cap every budget at what a gateway can do | Servers on fibre would lose their flat trees. It also leaves the hops too short, and 1.4% of the outputs invalid at a budget of 128 |
| Discover it, as a lower rate | Only relays see bursts. Each would be demoted and replaced by another gateway, and the vote for all links needs the leaves. Not built |
| **Declare it with the link** | Chosen. Classes, inventories, changes and `plan` already handle links |

| `gateway-cpu`, seed 1, each row added to the previous one | On time | Slowest decision | Slowest shed | Valid | Datagrams |
|---|--:|--:|--:|--:|--:|
| Before | 63% | 626 | 371 | 98.6% | 8,809 |
| Background tasks | 64% | 155 | 247 | 99.92% | 6,405 |
| The declared factor | 81% | 167 | 283 | 99.999% | 5,715 |
| [Timely pulls in steady slots](steady-repair-deadline.md), with other changes of that hour | 98% | 151 | 293 | 99.999% | 5,808 |
| Copies in steady slots among slow processors | 100% | 148 | 279 | 99.999% | 7,958 |

The declaration costs time on the reference link: 1,000 sites act after 245 ms instead of 194. In exchange all sites make that instant; at 194 ms the outputs were 98.6% valid.

Six new seeds, 8801 to 8806, had all slots on time, a slowest shed of 279 to 282 ms, and at least 99.9% valid outputs.
1,000 sites with 100 Mbit/s now shed within 245 ms with a budget of 1,024 as with 128. Undeclared, they still take up to 691.

At 10,000 sites, the change was in force after 10.8 s, and no site was counted out. But 14 sites were fenced in one slot of the preparation.
The one that was traced had its decision on time, in a slot whose roster raised the action time, and renewed its lease 11 ms after its end.
The likely cause is a lost roster at their relay, and a late repair. That is not confirmed. 64% of the 80 slots were on time.
Without the change, 96% of 50 slots were, and nobody was fenced. So the change still contributes, probably because each hop waits for the slice of a task.

What failed:

- The link meter deducted the declared CPU time from each transit, although a timestamp already excludes it. It then missed a link that was 20 ms slower. A path now keeps the two apart.
- An earlier last pull, by the puller's own wake-up: 84 to 89% on time instead of 97 to 100%. That instant often preceded the decision's schedule, and the pull then kept its whole margin.
- Copies only where one hop of margin is missing changed nothing, because the schedule underestimates a decision with 20 requests.

## Calibration

A wake-up of 60 µs, a receive of 25 and a send of 20 were estimates from [the first model](cpu-model.md). The tasks' times are from `BenchmarkStep`: decoding takes 2 µs per site, not the 7 that were assumed.

`repro/benchmarks/cpu_quota.py` gave each of 60 real processes 1 ms of CPU time in every *factor* ms, through a cgroup. The output changed in each of 120 slots, and the factor was declared.
The host was a Xeon virtual machine with a load average of 130 to 190, on six cores. One run each:

| Factor | Decision p50, real | Model | p99, real | Model | Action p50, both | Cores ÷ factor, real | Model |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 1 | 57 | 55 | 110 | 69 | 174 | 0.26 | 0.19 |
| 10 | 57 | 60 | 77 | 77 | 176 | 0.23 | 0.16 |
| 20 | 58 | 66 | 64 | 70 | 178 | 0.23 | 0.18 |
| 40 | 62 | 88 | 95 | 91 | 245 | 0.23 | 0.19 |

All slots were on time in both. The model has 70 to 80% of the real CPU time, of which the link emulation takes about 13%, so the constants stay.
Seven processes on an idle EPYC machine took 0.061 to 0.070 cores, against 0.041 in the model, which omits the syncs and the proposals over HTTP. So a factor should be measured, not taken from a benchmark of the processor.
**A quota is no slow processor.** The least one is 1 ms, which runs at full speed and covers most wake-ups. So it confirms the throughput, and understates the latency.

## What still blocks the loop

[The manual](../docs/processors.md#long-computations) has the steps. The list of problems in a status takes 0.6 ms with a third of 10,000 absent, and needed no change.

| Step at 10,000 sites | Before | Now |
|---|--:|--:|
| A new configuration | 20 ms and more | 1.7 ms with tasks; 0.8 with the keys listed in one pass |
| A change of all addresses, or 1,000 removed sites | Quadratic; not timed | Linear |
| A restart's cluster file | 180 ms | 83. The lines of the stored controllers are compared, not parsed |
| Over 5% of the links slow | 11 to 15 ms | **The same** |

The last tree is needed between a decision and its acknowledgement, so no task can build it. Its profile is flat. Either the tree gets fewer positions, or a roster announces its links some slots ahead.

`TestEmergencyOnSaturatedHostsCausesNoStall` misses its validity on 2 of 10 seeds, before and after these changes. Its own two seeds pass. That is [SP5](bugs/sp5-saturated-hosts.md).
