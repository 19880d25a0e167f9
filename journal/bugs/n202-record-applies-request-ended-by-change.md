# N202: `record` called a request applied that a change had ended

- **Found by** a model tester of the operator's tools.
- **Symptom:** a test write in shadow mode was credited with other sites' later, real event.
- **Cause:** the report ended requests only by commands.
- **Fix:** leaving shadow mode ends its proposals and orders, and the removal of a site ends that site's proposals.
- **Tests:** `TestChangeOfTheConfigurationEndsRequests`; repro/reports/record_applies_request_ended_by_change.py.
- **Cost:** none.
