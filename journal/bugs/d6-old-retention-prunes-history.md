# D6: an outdated cluster file made reported slots 410 everywhere

- **Found by** a model tester of consensus and its disks.
- **Symptom:** one replaced disk started with the retention of 1,024 slots that its file had. Slots that were an hour old were then gone at all five controllers.
- **Cause:** the fetched epoch looked like a rise of the retention that had just happened, and peers adopted the resulting mark.
- **Fix:** only two consecutive committed epochs make a rise, and its mark follows from the start slot of the second. A cluster file never lowers a stored retention.
- **Tests:** `TestRaisingTheRetentionOfAnOpenStoreReopensNoSlot`, `TestRetentionOfAnOutdatedClusterFilePrunesNothing`; repro/history/old_file_retention_loses_decisions.py.
- **Cost:** none. The mark no longer protects agreement on a replaced disk, which is a [known loss](../known-losses.md).
