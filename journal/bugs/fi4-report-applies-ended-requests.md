# FI4: the event report gave a test order, or a removed source's request, as applied

- **Found by** model testers of the feeders and of the operator's tools.
- **Symptom:** a later, real order made both read "applied", with that order's time and output.
- **Cause:** a test order counted as a request without an end. An epoch ended the requests of a removed site, but not those of a removed source.
- **Fix:** a test order has no effect, and a proposal ends with the first epoch in which its site lacks its source.
- **Tests:** `TestChangeOfTheConfigurationEndsRequests`; repro/reports/record_shows_test_order_as_applied.py and record_applies_request_of_removed_source.py.

A model tester of this fix found that a source which is declared again, and repeats its value within a minute, has no new entry. Its request read "NOT APPLIED".
The end is now uncertain for that minute, as after a release at another site.

**Cost:** the effect of such a request can read "unknown".
