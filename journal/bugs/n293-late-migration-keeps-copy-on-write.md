# N293: a late migration kept a request file with copy-on-write

- **Found by** a model tester of the fixes of [S11](s11-full-disks-and-bad-blocks.md).
- **Symptom:** a Btrfs disk was full when the upgraded controller started, so it migrated only once space was freed. When the disk was full again, writes acted but got 504. No confirmed write was lost.
- **Cause:** `prepareOverwrites` ran only at a start that could write.
- **Fix:** each recovery of the disk runs it too, after the vote log, and under the mutex of the request table. The next save to a replaced file syncs the directory:
  otherwise a failed sync after the rename, and then a power loss, would lose that save.
- **Cost,** not measured: a save can wait for the replacement of two files, once.
- **Left,** by the code: a replacement that fails while votes succeed is repeated only at the next recovery or start.
- **Tests:** `TestRequestFilesOnBtrfsAreOverwrittenInPlaceAfterARecovery`, `TestSavedRequestsSurviveAFailedReplacementOfTheirFiles`; `upgrade/late_migration_keeps_copy_on_write` in repro/.
