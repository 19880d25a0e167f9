# D9: a corrupt journal entry was not reported, and the previous output was served

- **Found by:** a model tester of the operator's tools.
- **Symptom:** after one flipped bit in the last entry, a cut-off controller restarted with 0 kW instead of 50,000 kW. Nothing was logged, and `slots --data-dir` exited with 0.
- **Cause:** the start took the newest intact entry, and every reader skipped the others silently.
- **Fix:** an entry that is neither intact nor zero is reported like a corrupt history record. If a corrupt entry or an unreadable file follows the newest intact one, the output is flagged as outdated.
  A zeroed or truncated end has no checksum to fail, so the start also flags an armed output that the last minute of the history contradicts.
  An outdated output is never shown, and stays outdated through restarts until a slot is applied. It still counts as evidence for the predecessor, because it was once applied.
- **Rejected:** serving the history's newest applied output. `applied_at` can be written later than the journal, so that can be the previous output too.
- **Tests:** `TestCorruptLastEntryIsReportedAndOutdatesTheOutput`, `TestHistoryShowsThatTheJournalHasLostItsEnd`, `disks/corrupt_journal_unreported`.
- **Cost:** a start reads at most 240 more records. An entry that a power loss tears within a sector counts as corrupt.
