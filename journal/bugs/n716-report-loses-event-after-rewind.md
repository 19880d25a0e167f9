# N716: after a rewind, the event report lost a later event

- **Found by** a model tester.
- **Symptom:** a report that covered the wrong time of an earlier event lacked the energy of the real one, or had feeders still off.
- **Cause:** the audit log kept the entries from the future. The report took them first, by sequence, and moved all later ones to their time.
- **Fix:** a controller that becomes live before the time of its last feeder entry repeats the present states under the next `clock_correction_count`.
  The report omits the entries with a lower count and a later time. Otherwise no entry is dated before its predecessor.
- **Option:** any later entry with an earlier time could replace the others. One start with a clock at 1970 would then erase all reports.
- **Cost:** one entry for each shed feeder at a correction. The part of an outage before it is not in the energy.
- **Tests:** `TestOnlyAVerifiedTimeDatesAFeederEntryBeforeItsPredecessor`, `TestClockCorrectionReplacesFeederEntriesFromTheFuture`; repro/reports/record_loses_event_after_rewind.py.
