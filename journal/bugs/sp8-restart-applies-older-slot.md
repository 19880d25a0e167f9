# SP8: a restarted site applies a slot before its stored one

- **Found by:** a model's review of the design. A model tester reproduced it on real processes.
- **Symptom:** a site applies slot s, restarts, and then gets the verdict of s-1 from a delayed pull. Its output falls to that of s-1, armed.
- **Cause:** `applyNewest` had no lower limit until the process had applied a slot.
- **Fix:** the stored slot is the limit, even if its output is outdated. A stored slot that is more than a window ahead of the clock is none, because
  it stems from a wrong clock. The journal records only changes, so a start also takes the newest slot that the history shows as applied with the same output.
- **Sibling:** after a pause, the event of the invalid output named the slot of the last change, not the last applied one.
- **Tests:** `TestLateCertificateDoesNotRevertTheStoredOutput`, `TestHistoryShowsThatTheJournalHasLostItsEnd`, `TestEventOfAMissedDeadlineNamesTheLastAppliedSlot`,
  `repro/disks/restart_applies_older_slot.py`, `repro/interfaces/output_event_names_older_slot.py`.
- **Cost:** none, derived. The stored slot itself is still applied again.
