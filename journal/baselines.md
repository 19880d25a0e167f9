# Baselines

The design claims to avoid four failures of simpler protocols. To measure them, three small protocols run on the same
link model as the engine. The risk is a straw man, so each runs in its plain form and in the best simple variants.

## Results at engine commit b9eec80

All simulated: 1,000 controllers, t = 30, depth 2, reference link, seed 1. Command: `gridpact baseline`.

### All-to-all rounds

No faults, no loss. The budget is 128 datagrams per link and slot.

| Protocol                        | Slots | Datagrams per slot | kB per slot | Busiest link | Decision, p50 | Never decide |
| ---                             | ---   | ---                | ---         | ---          | ---           | ---          |
| all-to-all, sent at once        | 1     | 999000             | 47952       | 999          | never         | 1000         |
| all-to-all, paced to the budget | 1     | 1998000            | 95904       | 128          | 4000.0 ms     | 0            |
| all-to-all, budget lifted       | 1     | 1998000            | 95904       | 999          | 782.8 ms      | 0            |
| gridpact                        | 80    | 4594               | 260         | 71           | 85.7 ms       | 0            |

### A chain of crashing coordinators

No loss. 30 coordinators die one after another in slot 10. Later slots are those from 20 on.

| Protocol                                     | Slots | Rounds of the attacked slot | Later slots: mean rounds | Most rounds | Within 150 ms |
| ---                                          | ---   | ---                         | ---                      | ---         | ---           |
| single coordinator, fixed order              | 80    | 31                          | 31.00                    | 31          | 0.0%          |
| single coordinator, order advances each slot | 1020  | 31                          | 1.47                     | 31          | 97.2%         |
| gridpact                                     | 80    | 12                          | 2.00                     | 2           | 100.0%        |

### Pauses of 300 ms

No loss. At the start of every 12th slot, its first coordinator and 10 random controllers pause.

| Protocol                                       | Slots | Split slots | Slots acted on without a paused controller | Acted on at the slot's end |
| ---                                            | ---   | ---         | ---                                        | ---                        |
| single coordinator                             | 120   | 20          | 10                                         | 100.0%                     |
| single coordinator, checks its clock on waking | 120   | 0           | 10                                         | 100.0%                     |
| gridpact                                       | 120   | 0           | 0                                          | 91.7%                      |

### Knowledge flooding

No faults, 0.1% loss. The bound for depth 2 is 2994 calls. Only the figures of gridpact include consensus.

| Protocol                           | Slots | Calls per slot | Datagrams per slot | kB per slot | Busiest link | Decision to full depth, p50 | Stragglers |
| ---                                | ---   | ---            | ---                | ---         | ---          | ---                         | ---        |
| push-pull until done               | 20    | 24907          | 49788              | 5738        | 71           | 211.6 ms                    | 0          |
| push until done, then 4 more calls | 20    | 45399          | 45399              | 4618        | 54           | never                       | 5.3        |
| push-pull, twice the bound's calls | 20    | 6000           | 11995              | 1078        | 24           | never                       | 1000       |
| gridpact                           | 80    | 2641           | 4639               | 263         | 71           | 372.1 ms                    | 0          |

### Reading the tables

- **All-to-all** is correct, and stops after 2 rounds, but each round is 999,000 datagrams. The link drops 87% of them, so
  nobody decides. Within the budget it needs 4 s. It has the links to itself here; a real slot would share them with 15 others.
- **The chain** costs a fixed order 31 rounds in every later slot. Advancing the order helps the mean, but meets the dead
  coordinators again once per rotation, and misses 99.9%. Without faults a single coordinator is faster than gridpact: one
  round, with no collection and no disk. Its rounds are also shorter than gridpact's, so compare the last column.
- **A pause** splits the single coordinator's slots: it wakes, and commits its own value after its successor has committed
  another. A clock check prevents that here, and quorums would in general. The others then still act while the paused
  controllers hold the old setpoint. Gridpact waits for them instead, and so acts late in those slots.
- **Flooding** has no stragglers only with push-pull and no limit, at 8 times the bound. It is then faster to depth 2 than
  gridpact, which waits for the next slot's wave. Gridpact is below the bound because slots share calls.

The baselines get these advantages: the smallest payloads, no disk, and no loss where they assume synchrony. The single
coordinator collects no proposals, and uses a three-level tree with relays that never fail. The tables were measured with
the tree of 9b27cf8's engine; with its own tree, the advancing order has 97.3% on time, and nothing else changes. Flooding starts with the
decision everywhere, sends only its highest level in the shortest encoding, and meets no crash.

## Options and wrong guesses

- **Formulas instead of simulations** would give the same all-to-all counts, but no splits, stragglers or queueing.
- **A single coordinator that sends directly** cannot reach 999 controllers within 128 datagrams. It would fail for that
  reason and hide the rotation, so it got the tree.
- **Single-leader Paxos** was not built. It would not split under pauses. The variant with the clock check stands in for it.
- **Flooding always leaves stragglers** was wrong: push-pull until done leaves none, and beats the engine to depth 2 by
  160 ms. Its cost is 9 times the calls and 22 times the bytes.
- **One split per pause** was wrong too: 10 pauses split 20 slots, because 300 ms covers the start of two slots, and the
  fixed order gives both to the same coordinator.
- The engine's attacked slot first showed 0 rounds. The per-slot callback had reported it while it was still pending.
