# N817 and N818: two runs of the campaign with feeders (open)

Both are simulated.

- **N817,** in 1 of about 7,000 runs: after an outage of the whole cluster, a feeder that a crew had closed, and its site had reported, counted as shed again. A guess is the copy of a witness that was cut off during the closing.
- **N818** is [traced and fixed](n818-ended-deferred-rise-is-shed.md).

The scenario of N817 is an expected failure in `internal/lab/acceptance/testdata/known`.
