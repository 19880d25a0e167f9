# N33: `record` listed a request that nobody sent

- **Found by** a model tester of the fixes to the servers and the record.
- **Symptom:** with two replicas down, a master wrote 30,000 kW and then 0 kW. The report listed a second request of 30,000 kW after the 0 kW.
- **Cause:** the audit entry of an unknown outcome comes up to 3 s after its write. It was merged only into the source's newest request, and otherwise became a request.
- **Fix:** it annotates the newest matching request of its source, and is never listed alone.
- **Tests:** `TestLateUnknownOutcomeIsNoRequest`; repro/reports/record_repeats_unconfirmed_request.py.
- **Cost:** none.
