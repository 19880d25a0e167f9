# N71: the audit log omitted a request that shed load again after a release

- **Found by** a model tester of the clients.
- **Symptom:** a master sent the same value once more after a `release` through another controller. Load was shed, and neither `audit` nor `record` showed who had asked.
- **Cause:** the log omits repeats within a minute, and only the controller's own commands made the next one count as a change.
- **Fix:** a repeat is also recorded if the decided state has ended the request of the last entry.
- **Tests:** `TestRepeatOfARequestThatAnotherControllersCommandEndedIsRecorded`; repro/reports/audit_omits_request_after_release.py.
- **Cost:** one entry for each asking source after a release.
