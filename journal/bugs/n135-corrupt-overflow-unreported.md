# N135: corrupt entries of `overflow` were skipped without a report

- **Found by** a model tester, from reading the code. Shown in a unit test, not on real processes.
- **Symptom:** a start reported no damage, and the offline reader took the lost slots for ones that were never stored.
- **Causes:** the decoder treated a failed checksum like unused space. The reader took its synced slots from `synced-slots` alone, which a full disk cannot write.
- **Fix:** a start, the reader and a rewind report corrupt entries and a wrong size. The next sync of the history zeroes those entries.
  The reader also takes the synced slots of the vote log, so a zeroed entry counts as lost too. A running controller already did that.
- **Rejected:** reporting it before the vote log starts. Any corruption then keeps a full disk from reusing its vote files, and the acceptor would stop voting.
- **Tests:** `TestDamagedOverflowEntryCountsAsLost`, `TestCorruptLastOverflowEntryIsReportedUntilTheNextSync`.
- **Cost:** an entry that a power cut has torn is reported too, although its vote still exists.
