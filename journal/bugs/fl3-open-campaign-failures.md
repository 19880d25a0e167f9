# FL3: failures of the feeder campaign that are not traced

At `6239a2c1`, 9 of 5,000 simulated runs failed, from seed 100001. Seeds 102966 and 103253 are [FL2](fl2-offset-after-a-closing.md).
Each of the others can be a bug of the product or of the lab. None has a test yet, because none is reduced to a scenario that fails on other seeds.

To repeat one at that commit: `gridpact campaign --feeders --slots 400 --seed SEED --out DIR`.

| Seed | Failure | Seen in the trace |
|---|---|---|
| 103119 | 860 MW count as shed, and at most 795 are off for the order | A site with an old disk counts two feeders as `off` that had tripped before the order |
| 103547 | 280.7 MW count as shed, and at most 279.1 are off | A feeder of 1,477 kW counts with 3,005, which can be its meter's offset |
| 101861 | The totals have 431 MW, and at least 562 are off | Several sites are down or inhibited, and the feeders have no meters |
| 102402 | The totals have 965 MW, and at least 987 are off | Two acceptors are removed, and a site restarts |
| 104773 | 196 MW count as shed or pending, and working breakers open at least 223 | An open feeder that has begun to export counts with 0 kW |
| 102616 | The checker misses an `open` inside the window | The last slots of the run, just after a rise |
| 100072 | A slot takes 7 rounds with 3 crashes | Not a feeder rule. Compare [T1](t1-slots-exceed-the-round-bound.md) |

Seed 11701, on another branch, showed a command under a confirmed inhibit. The simulated operator had confirmed a site's loss of inhibits without repeating one
that had just moved there. That run passes with the operator corrected.
