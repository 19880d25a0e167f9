# Changes of the configuration in the lab

## The problem

The engine could change its configuration, but the checker judged every slot by the first one. The simulator hid that by reporting non-members as
counted out, and stored configurations at once, beside its faulty disk. So no fault campaign and no real run could include a change.

## The design

- **Changes are whole cluster files, computed before the run.** The header lists them, and a record names one by a digest that the lab computes from what
  the controller has parsed. The checker therefore judges by what the operator asked for, and notices a parameter that the API or the encoding alters.
- **The operator has no state.** It applies a file while its predecessor is in force at the origin. Launchers on several hosts, and one that rejoins, need no agreement.
- **Each file has a retention one slot longer than the last.** Otherwise a change and its reversal would give two equal files.
- **An added controller is a kill that ends at its start.** Both drivers, and rejoining, already handle that.

| Option rejected | Why |
|---|---|
| Each record carries its configuration | 74 kB from each of 1,000 processes in the epoch's first slot, and the checker would take the engine's word |
| Edits of whatever is in force | After rivals, the files would depend on the run, so the hosts' headers could differ |
| Rivals that add or remove sites | The loser could not be applied afterwards, and later changes would need a tree of files |
| Faults that wait for a stage | Launchers would see a stage at different times. The campaign aims at the 64 slots after a request, and a test steps a fault through them |
| Suspending the bounds of the output around a change | That is where a change could move the output |

## The bounds across epochs

- The number of sites that must hold a floor is a range: a higher confirmation count applies only once the floor can have risen under it.
- A write above a new cap stays on record, but is no longer certain to be offered, even after the cap is raised again.
- A change of the restoration policy pins the output if a fall was certainly delayed, and may pin it if one can have been.
- A new replica counts as one with an empty disk. A durable request stays durable.

## What it found

All are simulated. The first 36,043 runs of the campaign, a quarter of them with changes, had about 130 failures among those. Most had one of these causes.

| In the engine | Seen as |
|---|---|
| An acceptor looked up the budget of an ID from another epoch | A panic in 1% of small runs with changes |
| An added site that had been live stayed exempt from `max_excluded` | Promise 4 |
| The cap of 0 kW admitted a removed site's proposal of 0 kW | Promise 2 |
| A handover, a readiness check, and a removal of all certifiers never ended | The change was not in force after the faults |

| False alarm | Correction |
|---|---|
| A total of the two slots before an epoch included added sites | The members of the summing slot count |
| Added sites that start early exceeded the cost of a slot without faults | They count like a restart |
| A larger committee's probes, two slots before its epoch, exceeded the old limit | The higher limit applies within 8 slots |
| A process that restarts with a scheduled epoch reports no change, and kept its old budget | An applied slot shows the epoch too |
| The site that fails for good was an origin, or an acceptor of a committee without slack | The campaign chooses another |

The storm with changes also showed a `shed_ms` of 1,750 although no action took over 750 ms. That was an older error of the meter: a kill did not end the wait for its controller.

## Does the campaign notice a wrong engine?

Each mutant ran with changes in every run, on up to 8 controllers.

| Mutation | Result |
|---|---|
| A higher confirmation count also applies to load that is shed | Too little load shed, within 21 runs |
| A new restoration policy does not pin the output | The same, within 54 runs |
| An epoch's first slot has the new members and maximum | The same, in 1 of 400 runs |
| A change does not wait for the handover of replicas | **Not noticed** in 400 runs. The handover usually ends first anyway |

## Measurements

One run each, on a busy machine. None had a late slot or a violation. Times are until the change was in force at all healthy controllers.

| Run | Add | Remove | Whole committee |
|---|--:|--:|--:|
| `reconfiguration`, simulated | 3.2 s | 4.7 s | 12.7 s |
| The same with 100 real processes, 10 added and 10 removed, t = 6 | 2.2 s | 1.9 s | 7.1 s |

## The checker's rules

The header lists the cluster files of the scenario's changes, and each slot is judged by the members, committee, t, depth, links, caps, policy and replica groups of its file.
The first slot of an epoch still has the previous committee, proposers, caps and confirmation count.

| Promise | Check |
|---|---|
| 1 | All controllers commit the same consecutive epochs, with the same configurations and start slots. All decisions of a slot name the same epoch, which for a slot with an output is the one that those start slots give |
| 2 | Each epoch has the parameters of a file that was applied and that no earlier epoch had, and reuses no id. A setpoint is a member's, within its cap |
| 3 | Only members count toward f and must decide. For 8 slots, those of the previous epoch count too, and the lower t applies |
| 4 | A controller is never live or valid before it is added, nor once a slot of an epoch without it is marked, and never applies such a slot. Toward `max_excluded`, an added controller counts from its first lease, and none counts whose removal was requested |
| 5 | Totals cover the members. A controller keeps the budget of the epoch that it holds. Within 8 slots of a change, the higher of the two limits applies |

A change does not move the [bounds of the output](output-bounds.md#the-bounds-in-detail), except that a removed site's requests end and a lower confirmation count can raise them.

## 1,020 real processes

`reconfiguration.yaml` first ran on ten machines of 8 cores (33aaa1a): in force after 5.3, 3.0 and 13.6 s, but with 11 of 400 slots late and host delays of up to 186 ms.
A controller takes about 1.6 ms to decompress and parse a configuration, 2.1 ms to decode the names and addresses, and 3.5 ms to build the topology, and 12 of them shared each core.
On 24 machines (164e6bf) no slot was late, and the longest host delay was 39 ms. That work was not optimized in between.
