# FL4: a breaker that opens across a short release does not count

- **Found by:** the feeder campaign, seed 500642, in 1 of 1,500 runs. It needs no fault, and fails alike at 8e107f50.
- **Trigger:** an order, its release and the same order follow each other within a second, three times.
- **Symptom:** a feeder of 63 MW gets its command to open just before a release, and keeps that command into the next order. Two seconds later the totals still omit it from the shed and the pending load.
- **Probable cause,** by reading: a feeder passes to a new order only if its breaker is known to be open. One that is still travelling becomes stranded, and others replace it. The surplus was not measured, because the audit ends the run.
- **Test:** `breaker-opens-across-a-short-release` in testdata/known.
