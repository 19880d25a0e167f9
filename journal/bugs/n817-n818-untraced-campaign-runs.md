# N817 and N818: two runs of the campaign with feeders (open)

Both are simulated, and neither is traced.

- **N817,** in 1 of about 7,000 runs: after an outage of the whole cluster, a feeder that a crew had closed, and its site had reported, counted as shed again. A guess is the copy of a witness that was cut off during the closing.
- **N818,** in 1 of 2,000 runs: one slot had 985,620 kW, and the specification allowed 964,138. It followed a restart with an old disk, a block and a change of the committee. The product or the specification can be wrong.

Their scenarios are expected failures in `internal/lab/acceptance/testdata/known`.
