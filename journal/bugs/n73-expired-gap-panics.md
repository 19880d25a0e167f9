# N73: a gap that expired during a slow read ended the process

- **Found by** a model tester of the operator's tools.
- **Symptom:** after a lower `retention_slots`, a controller with a slow disk panicked with `expected ascending, disjoint ranges`.
- **Cause:** `narrowGap` raised the gap's first slot to the start of the retention, above its last. Only a completed read deleted such a gap.
- **Fix:** an empty gap is deleted before the read. That also covers slots that peers have pruned.
- **Tests:** `TestGapExpiresWhileTheDiskStalls`; repro/history/expired_gap_panics.py.
- **Cost:** none.
