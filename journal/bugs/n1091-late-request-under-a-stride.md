# N1091: under a stride, a late request missed several instances

- **Found by** a model developer, in a trace of [AV5](av5-lapses-and-late-sheds.md). All figures are simulated.
- **Symptom:** on busy hosts, a standing request was missed by six instances in a row, and so was shed 3 s late. That failed the recovery check in 3 of 150 runs.
- **Cause:** a collector offers a request that has missed a decision for the next slot. It looked for such requests in the slot before, which under a stride runs no instance.
- **Fix:** it looks in the previous instance.
- **Measured:** with each of its offers 150 ms late under a stride of 2, a request is in the output after 2 slots instead of 6. None of 100 runs of AV5 has a late request.
- **Cost:** under a stride, a collector with such a request sends one more offer to each coordinator, as it does without a stride. That also happens in runs without a fault.
- **Test:** `TestLateRequestActsInTheNextInstanceOfAStride`.
