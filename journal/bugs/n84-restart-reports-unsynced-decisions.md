# N84: after a restart, the API reported unsynced decisions

- **Found by** a model tester of leases, clocks and storage.
- **Symptom:** a cut-off controller was killed and restarted, and reported 15 recent decisions. After a power cut they were `pending`.
- **Cause:** a process tracks only its own writes. Those that a killed one had left in the page cache read like durable ones.
- **Fix:** `Open` syncs the directory, and each segment that `synced-slots` does not list whole. A failure counts as any failed sync of the history.
- **Tests:** `TestOpenSyncsTheRecordsOfAKilledProcess`; repro/history/restart_reports_unsynced_decisions.py.
- **Cost,** by the code: usually three more syncs at a start, and one for each segment with an outage. After an upgrade, one for each segment, until the list has it.

Syncing only the newest segment would miss fetched history. Syncing at the first read would make old slots unreadable on a stalled disk.
