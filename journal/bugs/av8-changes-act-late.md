# AV8, N584, N625: some changes act late

Found by model developers in simulated benchmarks. All figures are simulated, with 1,000 controllers unless stated. [Acting at a deadline](../action-deadline.md) has since ended all three; `shed_times_test.go` has their tests. The rest of this entry describes f25f110d.

## AV8: later than at 1fb2fd03

[The first comparison](../aggregators.md#against-the-release) had three seeds for each scenario. This one has the seeds from 101, and that release's scenario files.

| Scenario | Slowest shed | Runs at 1fb2fd03 | Runs now |
|---|--:|--:|--:|
| `emergency/reroute`, 50 slots | 500 ms | 5 of 12 | 7 of 12 |
| `emergency/zone`, 50 slots | 750 ms | 3 of 12 | 1 of 12 |
| `cellular`, 58 slots | 1,000 ms | 3 of 6 | 6 of 6 |

No difference is significant, and with today's file `cellular` took 1,000 ms in 4 of 7 runs. So a regression is not established. The test shows the 1,000 ms, which that comparison traced to late marks that raise the action delay.

## N584: a rise with feeders waits for the slot boundary

In three runs of `feeders/calm`, 3 of 72 changes acted after 250 ms instead of 198. All three were rises. With an order every second, none of 138 did.
In the one traced slot, a relay's acknowledgement of its subtree was lost. Its repetition reached the certifiers after 140 ms, and a `Postponement` went down the tree. Nothing in that concerns the feeders.

**Not fixed:** a later action time or a second acknowledgement of each relay would cost every change, [as measured before](../direct-answers.md).

## N625: changes act after 1 s on links of 20 ms

One of three runs of `growth/shed-20ms` (seed 74003) went from 422 to 1,000 ms by slot 85 without a fault, and stayed there. Four pauses of 600 ms do the same to 100 controllers, with 6 of 6 seeds.
That is the rule of [S20](s20-outputs-invalid-after-the-faults.md): three lapses in 96 slots add two slots to the action delay, for up to 256 s. The lapses of the first run were not traced.

**Not fixed:** without that rule, large clusters on mixed links have invalid outputs for good. An earlier retry would make them lapse again each time.

## Attempts

None is kept: each trades the late changes for invalid outputs, or delays all changes. The rows of N625 have 5 seeds each, and its second scenario repeats a pause every 6 s.

| ID | Rule | Action time | Valid outputs |
|---|---|---|--:|
| N625 | None | Median 1,000 ms | 97.9%; 99.0% with repeated pauses |
| N625 | The added slots may fall every 4 s | Median 500 ms | 97.9%; 96.9% |
| N625 | Six lapses add them, not three | Median 345 ms | 97.4%; 95.9% |
| AV8 | None | 1,000 ms in 3 of 5 runs | 71.8% |
| AV8 | Six lapses add them | 1,000 ms in 1 of 5 runs | 67.0% |
| N584 | None | 198 ms, and 250 ms once in 10 runs | 100% |
| N584 | The action time is 25 ms later | 223 ms for every change of those runs | 100% |
