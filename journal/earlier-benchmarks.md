# Benchmarks of earlier commits

These runs precede the [action certificates](action-deadline.md), so their times to shed and their shares of valid outputs no longer apply. They are the baseline for the next measurement.
Simulated figures are of `d76d5ac7`, and real ones of `164e6bf`, unless a table names another commit. [Benchmarks](../docs/benchmarks.md) has the defaults and the present figures.

## Simulated

    gridpact sim scenarios/NAME.yaml --slots SLOTS --seed SEED --out out/NAME

Clocks differ by up to 0.1 ms, and an fsync takes about 1 ms. A row pools its runs, whose seeds count up from 74001.

### Emergencies

The files in `scenarios/emergency`, five runs each. "Shed" is the slowest rise of a run, from the best run to the worst.

| Scenario | Shed | Target | Notes |
|---|---|---|---|
| `step` | 250 | 255 | No slot refused or late |
| `rise` | 250 | 255 | The same, and no link over budget |
| `reroute` | 250 to 500 | 505 | None refused; 2 of 800 late |
| `outage` | 250 | 505 | Only the outage's slots are refused |
| `restore` | 250 | | The fall takes 500 ms: one slot for the census, and one to act |
| `zone` | 500 to **750** | 550 | One run misses |
| `zone-lte` | 750 to **1,000** | 760 | One run misses. Outputs differ for 1 ms |
| `combined` | 1,000 to **1,796** | 1,510 | One run misses. Outputs differ for 47 ms at most |
| `hurricane` | 1,250 to 2,000 | 2,000 | Outputs differ for 1 ms |
| `slow-hosts` | 505 | 510 | No slot late |

In `zone-lte`, `combined` and `hurricane`, 4 to 7 of 600 slots count out a healthy controller.
With the links of `tiered.yaml` (three runs each), the first five shed in 250 to 500 ms, so **`step` and `rise` miss** in one run each.

### The storm

Storms have up to 30 controllers down and a fresh fault every second, and each run begins with the kill of 27. The first rows change one key of every link.
The target is 0.1% of late slots, and outputs that differ for 0.1% of the time.

| Links | Runs × slots | Late | p50 | p99.9 | Action p99 | Outputs differ | Highest proposal wins | Datagrams, mean and costliest |
|---|---|---|---|---|---|---|---|---|
| Reference | 8 × 1,250 | 0 | 98 | **106.6** | 500 | 0.03% | 100.0% | 3,717 and **6,259** (target: 6,000) |
| 448 kbit/s | 4 × 800 | 0 | 118 | 148.0 | 1,000 | 0.04% | 100.0% | 5,586 and 8,670 |
| 384 kbit/s | 4 × 800 | **1.4%** | 128 | 166.4 | 1,000 | 0.04% | 99.9% | 5,580 and 15,509 |
| 128 kbit/s, budget 64 | 3 × 600 | All | 383 | 670.3 | 1,751 | **0.42%** | 99.9% | 4,771 and 9,533 |
| 12 ms | 4 × 800 | **0.13%** | 134 | 150.0 | 1,000 | 0.04% | 99.9% | 5,734 and 8,059 |
| 13 ms | 4 × 800 | **0.9%** | 141 | 154.6 | 1,000 | 0.07% | 99.9% | 5,743 and 7,984 |
| 50 ms | 3 × 600 | All | 504 | 523.9 | 1,250 | 0.09% | 100.0% | 4,081 and 8,536 |
| `tiered` | 4 × 800 | 0 | 69 | 134.0 | 502 | 0.09% | 100.0% | 3,742 and 7,544 |
| `trunks` | 4 × 800 | **0.3%** | 102 | 191.8 | 750 | 0.03% | 100.0% | 3,726 and 7,591 |
| `cellular` | 4 × 800 | 0.03% | 117 | 130.0 | 1,000 | 0.04% | 100.0% | 3,986 and 7,437 |
| `tunnels` | 4 × 800 | **0.7%** | 116 | 163.7 | 1,500 | 0.05% | 99.9% | 3,862 and 11,195 |
| `ten-thousand-storm` | 1 × 100 | 0 | 122 | 123.8 | 750 | 0.03% | 100.0% | 31,174 and 41,660 |
| `reconfiguration` | 3 × 400 | 0 | 99 | 139.3 | 500 | 0.03% | 100.0% | 3,847 and 7,626 |

- The [roofline](../docs/lower-bounds.md) reaches 150 ms at 266 kbit/s and at 15 ms. The action p99 is that of the worst run.
- On the reference link, the survivors' counts are exact in 100.0% of the slots, and a slot takes 203 kB.
- Each crash or pause delays about one slot's marks, and outputs are flagged invalid meanwhile. So they are valid for 73% of a storm in which every slot changes them.
- No link was over budget. Only at 128 kbit/s was a healthy controller counted out, in **1** slot.
- At 128 kbit/s, the action p99 and the time for which outputs differ include the later fix of [N380](bugs/n380-action-delay-overshoots.md).

## Real processes

    gridpact run scenarios/NAME.yaml --slots SLOTS --seed SEED --out out/NAME

One process per controller with default settings and the unit's timer slack, real UDP and fsync, and emulated links.

### One host

The storm on an otherwise idle AMD EPYC virtual machine with 32 cores, three runs each. The first two rows ran alternately, with the seeds 9601 to 9603; the baseline ran separately.
The target is a p99.9 of 120 ms over three runs of 3,200 slots, on 4 cores; **these runs are half as long**.

| Commit | Slots per run | Late | p99 | p99.9 | Datagrams | Cores |
|---|---|---|---|---|---|---|
| `4024c85` | 1,600 | 0, 0, 0 | 109, 109, 109 | **131**, 114, 118 | 3,857 to 3,892 | **4.6 to 4.8** |
| `b1f4541`, without background writes | 1,600 | 1, 0, 0 | 107, 107, 106 | 137, 116, 114 | 3,968 to 3,978 | 3.8 to 3.9 |
| `4e21618`, the baseline | 120 | 7, 8, 7 | 161, 157, 162 | 166, 159, 166 | 5,658 to 5,778 | 6.1 |

A controller takes about 12 MB.

### Ten machines

Virtual machines with 8 cores and 100 controllers each, chrony and an MTU of 1,500, run as in [real runs](../docs/real-runs.md#several-hosts). Their tunnels add an undeclared
round trip of about 3 ms, and their speed varies between runs. Outputs count as different beyond a `--clock-tolerance` of 2 ms. Each row is one run.

| Scenario | Seed | Slots | Late | p50 | p99.9 | Shed, p50 and slowest | Outputs differ, ms | Datagrams |
|---|---|---|---|---|---|---|---|---|
| `emergency/step` | 9701 | 120 | 0 | 111.5 | 131.8 | 250 | 0 | 2,060 |
| `emergency/rise` | 9702 | 120 | 0 | 112.4 | 140.9 | 250 and 250 | 0 | 2,577 |
| `emergency/outage` | 9703 | 240 | 13, with the outage | 114.8 | | 250 and 500 | 0 | 2,965 |
| `emergency/zone-lte` | 9704 | 120 | 12 | 129.0 | 226.8 | 500 and **769** | 19 | 3,086 |
| `emergency/combined` | 9705 | 120 | 57 | 141.4 | 677.6 | 798 and 1,500 | 97 | 4,110 |
| `cellular` | 9706 | 400 | **3** | 126.0 | 162.7 | 500 and 1,000 | 4 | 4,491 |
| `storm` | 9707 | 3,200 | 3 | 105.0 | 143.8 | 250 and 750 | 49 | 4,033 |
| `reconfiguration`, on 24 machines | 9708 | 400 | 0 | 106.7 | 133.7 | 250 and 750 | 14 | 4,604 |

The storm's three slots were late only at controllers whose own host was late; those of `cellular` at others too.

`reconfiguration` adds 20 sites, removes 20 and replaces all 67 acceptors during the storm. The changes were in force after 7.1, 4.5 and 13.9 s (target: 30),
measured without the [staggered downloads](../docs/protocol/configuration-epochs.md#messages). With them, a simulated run with seed 74001 takes 7.8, 6.9 and 17.7 s.
Each controller needs about 7 ms of CPU time for a new configuration, so a change can make slots late where dozens of controllers share a core.

### Thousands of processes

**These runs miss their targets**, without a violation. Half of the 40 machines had 10 to 29% of steal time, and a slot is late if any machine is.
The [journal](ten-thousand-processes.md#second-series) has all runs.

| Scenario | Machines | Slots | On time | p50 | Valid | Cores | Largest process |
|---|---|---|---|---|---|---|---|
| `national`, two runs | 1 with 32 cores | 280 | 10% and 3% at wired sites | 176 and 180 | 97% and 91% | 12.3 and 12.6 | 20 MB |
| `ten-thousand-hurricane` | 40 with 8 cores | 1,000 | 12% | 240 | 31% | 77 | 43 MB |

On those 40 machines, `config apply` took 25 s, and interrupted the decisions for about 9 s.

## The latest real storm

1,000 real processes on one 32-core AMD EPYC virtual machine, with the data on a tmpfs. The two builds ran alternately, three times each:
`gridpact run scenarios/storm.yaml --slots 400`, with the seed 6403, under the sampler that shows [where the time goes](where-the-time-goes.md).
These runs are too short to confirm 99.9%.

| Figure | `55b1d67d` | `c4f92964` |
|---|---|---|
| Decision, p50, ms | 94, 94, 95 | 99, 106, 101 |
| Decision, p99, ms | 108, 105, 105 | 116, 127, 115 |
| Slowest decision, ms | 131, 110, 131 | 131, 139, 125 |
| Late slots | 0, 0, 0 | 0, 0, 0 |
| Valid outputs, % | 71.8, 73.1, 73.0 | 73.3, 71.6, 72.1 |
| CPU, cores (target: 3) | **4.8, 4.7, 4.8** | **5.3, 6.1, 5.6** |
| Datagrams per slot | 5,080, 5,107, 5,105 | 5,178, 5,167, 5,177 |

The second run of `c4f92964` had 0.5 cores of steal time, and the others at most 0.1.

Runs of 2,500 and 10,000 real processes **miss their targets**. The [journal](ten-thousand-processes.md) has each.

In separate runs, `1fb2fd03` took 5.0 cores and 3,900 datagrams, and decided in 99 ms at p50.

At `0ecbfa28`, `blackout` took **2.17**, 1.92 and **2.15** s from a repair to service (target: 2). Most of that is [the host's time](blackout-on-one-host.md) to start 1,000 processes.
