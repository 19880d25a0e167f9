# FI5: one torn line made `record` fail for all later events

- **Found by** model testers of the feeders and of the operator's tools.
- **Symptom:** after a power cut or a full disk, `record` exited with 1 for every later event, although its entries were complete.
- **Cause:** the next process ended the torn line with a line feed, which made it a damaged line. Every query that read the file counted it.
- **Fix:** the next entry overwrites a last line without a line feed. A damaged line counts only if the entries around it reach the queried slots,
  which also covers the lines that earlier releases have left.
- **Tests:** `TestTornLastLineIsOverwritten`, `TestDamagedLineCountsOnlyForTheSlotsAroundIt`; repro/reports/power_cut_fails_later_reports.py.

The range alone is not enough: the entry after a torn line can be the first of the next event.

**Cost:** none found. A torn entry was never synced, so it is now lost as silently as one that had not reached the disk at all.
