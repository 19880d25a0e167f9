# T3: fault-free slots exceed the linear cost bound (partly fixed)

- **Found by** the fault campaign, in five listed runs of 437 to 1,000 controllers. All figures are simulated.
- **Symptom:** a slot, or the mean of a run, takes up to 10% more datagrams than the checker's bound.

| Cause | Fix | Result |
|---|---|---|
| When all sites offer, the collection is up to 15 ms late in some slots. The pull's delay needed two late decisions in a row, so 642 controllers sent 673 pulls per slot | On lossy links, whose controllers get copies, the delay covers small lateness in 3 of the last 16 slots | Run 9602473 without its faults: 5,433 to 4,541 datagrams per slot |
| While round 1 waited for `CollectLimit` on fast links, each controller repeated its pull | A controller that others have asked too repeats it only after that limit | Run 9602358 passes |
| Pulls under tight budgets | See [T2](t2-ingress-exceeds-the-budget.md) | Runs 9600604 and 5019258 pass, but were not traced |

- **Tests:** `TestPullOnALossyLinkAllowsForLatenessInEverySecondSlot`, `TestRetriesDoubleTheirIntervalAndAskFewerPeersIfOthersLackTheDecision`, and the scenario `pulls-after-a-varying-collection`.
- **Cost:** the median decision of that scenario takes 136 ms instead of 133.

| Tried and dropped | Reason |
|---|---|
| The same delay on all links | With 15 ms of host delay it saved a tenth of the datagrams, but the slowest slot of four seeds took 147 to 150 ms instead of 137 to 150 |
| A pulled decision counts as late if others have pulled too; the larger of the last two samples | 5,261 and 5,174 datagrams, both above the bound |

## What remains

If all 1,000 sites change their request in every slot on lossy links, each causes three decisions, an offer, a replication, an acknowledgement and a verdict: 7.4 datagrams against
a bound of 7 and a constant. That is linear, and no repair is involved. Fewer copies would probably miss the deadline, and were not tried. `all-sites-write-on-lossy-links` in testdata/known,
which is run 5000254 without its faults and with 1.5% loss, is the expected failure.

Two runs exceed the bound in one slot, which also carries the decisions of earlier ones. No fix was attempted, and they are too large for CI.

| Seed | Datagrams | Trace |
|---|---|---|
| 5009126 | 3,208 against 3,178 | The first decision of an epoch is late, and 398 datagrams spread it and its roster in the next slot, beside 488 pulls and 293 fetches |
| 9600748 | 24,249 against 21,784 | Nine slots after an overload, a slot takes three rounds. Three decisions then spread in one slot, with about 10,000 datagrams and 3,489 pulls |
