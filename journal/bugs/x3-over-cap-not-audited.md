# X3: field proposals above the cap were not audited

- **Found by** a model tester of the clients.
- **Symptom:** 95,000 kW at a cap of 90,000 kW left an entry for HTTP, but none for Modbus or IEC 104.
- **Cause:** the station refused it before the backend, which writes the log.
- **Fix:** the station records its refusal, also that of a select command.
- **Tests:** `TestProposalAboveTheCapIsAudited`; repro/reports/fieldbus_over_cap_not_audited.py.

Leaving the check to the backend would miss a master that selects first, because it then sends no execute command.

**Cost,** derived from the fix and not measured: entries in the audit log for those refusals.
