# N715: the event report counted feeders as off in the future

- **Found by** a model tester.
- **Symptom:** with `--to` one hour ahead, an outage of 4 s had the energy of that hour.
- **Cause:** a feeder's last entry continued until the end of the range.
- **Fix:** feeders count only in slots of which their site has a record, as shares do. The rest is `unknown_s`.
  Refusing the range would depend on the clock of the operator's host.
- **Cost:** none.
- **Tests:** `TestFeederTimeWithoutARecordIsUnknown`; repro/reports/record_counts_future_outage.py.
