# D15: a clean shutdown lost the newest marks

- **Found by** a model tester who checked a record of clients' requests.
- **Symptom:** the slot that shed 50,000 kW had depth 0 and no `applied_at` after SIGTERM.
- **Cause:** the engine stores marks two slots later, and nothing took the rest at the end.
- **Fix:** the node buffers them after the last engine call, before the last sync.
- **Tests:** `TestShutdownStoresTheNewestMarks`; repro/history/shutdown_loses_marks.py.
- **Cost:** none.
