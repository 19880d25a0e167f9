# R8: pruned and truncated slots were exported as pending

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after a rise of the retention, `slots`, `record` and `/v1/history` gave deleted slots as `pending` and late. `slots --data-dir` did the same for a truncated segment. All exited with 0.
- **Cause:** only `/v1/slots` knew the end of the pruned slots. A missing cell fails no checksum.
- **Fix:** a history carries `pruned_end`, and its iterator skips deleted slots. An export says how many it skipped, and fails if that is all.
  The export of a directory fails if the output journal proves that a pending slot was stored: an output came from it, or stayed valid through more pending slots than the longest action delay.
- **Rejected:** the vote log's list of synced slots. It is exact, but only acceptors have one, and the archive of a rewind has it without the older segments.
- **Tests:** `TestPrunedSlotsAreNotExportedAsPending`, `TestExportOfStoppedControllerSaysWhatTheSiteOutput`; `history/pruned_slots_read_pending`.
- **Cost:** a directory's export also exits with 1 for slots that a power loss dropped before their sync.

## Slots that were fetched

The journal proves nothing about slots that the site fetched after an absence. The file `synced-slots` now lists the ranges that the history has synced, and the export fails if one of them reads as pending.

- **Rejected:** a length in each segment, which misses a deleted segment and zeroed cells.
- **Tests:** `TestTruncationOfFetchedSlotsIsReported`, `TestListOfSyncedSlotsOutlastsPowerLossesButNoRewind`.
- **Cost:** the file is replaced at a stop and after 1,024 slots, about 340 times a day.
- **Left:** after a crash, only the journal covers up to 1,023 slots that were synced last. After a rewind or an upgrade, the list is empty until the controller has run.
