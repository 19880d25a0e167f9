# The audit on 1,000 processes

One run at `3ce154a5`, with `--controllers 1000 --seed 1`, on a 32-core virtual machine with the data on a tmpfs. Up to four cores ran small clusters, builds and tests meanwhile.
It took 19 minutes for 70 steps, 4,394 slots and 12,095 faults. **It failed.** None of the failures is traced, and there is no such run of `55b1d67d` to compare.

Every check of agreement, durability, marks, holds, releases and the output's value passed. These failed:

| Check | Failed slots | Of those, during host lag | Observation |
|---|--:|--:|---|
| `undeliverable` | 2 | 0 | In `partition-halves`, two controllers accepted a proposal while their datagrams reached no quorum. Both replied that the outcome is unknown |
| `counts-kernel` | 2 | 0 | Under a stride, four datagrams were counted in the slot before their own |
| `quorum-decides` | 13 | 4 | In `partition-halves`, half of the controllers had an outcome after up to 10 s |
| `valid-in-time` | 6 | 0 | In the same step, a few armed outputs stayed invalid for over 2 s |
| `stride-counts` | 32 | 24 | |
| `stride-proposal` | 17 | 13 | |
| `restart-time` | 5 | 2 | |
| `deadline` | 121 | All | Of 3,413 comparisons |
| `proposal-accepted` | 125 | All | Mostly in emergencies |
| `counts-present`, `output-on-time`, `highest`, `rounds` | 71, 51, 35, 13 | All | |
| `counts-linear`, `healthy-included`, `stragglers`, `repair-time` | 8, 7, 5, 3 | All | |

Host lag does not excuse `undeliverable` or `counts-kernel`. The known issues list this result as CI5.
