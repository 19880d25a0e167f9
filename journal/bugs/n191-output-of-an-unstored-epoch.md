# N191: a restart shows the last output under the previous epoch

- **Found by** a model tester of the operator's tools.
- **Symptom:** a site with a full disk left shadow mode, shed load, and restarted with its link down. Its equipment then saw 0 kW. After a change of loads, it saw the old share.
- **Cause:** the output journal still had room in its last page, but the epoch could not be stored. A journal entry names no epoch.
- **Fix:** entries are flagged as superseded while the stored epoch would give the output another share or shadow mode. The next process then shows no output until it applies a slot.
- **Rejected:** flagging every output of an unstored epoch. A kill just after any change would then hide an output that is right.
- **Cost:** up to two more journal entries for each such change.
- **Tests:** `TestOutputIsOutdatedAfterARestartIfItsEpochWasNotStored`; repro/disks/full_disk_restart_reverts_to_shadow.py.
