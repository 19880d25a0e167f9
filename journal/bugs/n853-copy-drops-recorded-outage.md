# N853: after a copy of a data directory, the report dropped a recorded outage

- **Found by** a model tester of the fix for FI3, which had caused it, on real processes. Of 66 s off, 61 s were unknown.
- **Cause:** the checkpoint's slot stood for the end of the copy's record. Under a constant output, that is the start of the event.
- **Fix:** the record ends with the output journal: at the stop, or at the last activity before a crash.
- **Cost:** none.
- **Test:** repro/reports/record_drops_recorded_outage_after_copy.py.
