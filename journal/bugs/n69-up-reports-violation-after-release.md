# N69: `gridpact up` reported a broken promise after `propose` and `release`

- **Found by** a model tester of the clients. bdbd3e2 has it too.
- **Symptom:** about 33 s after plain use, the page said "Promise broken", and `up` exited with 1. The controllers were right.
- **Cause:** the checker knew one source for each site. It took the demonstration's own proposals for the user's released request.
- **Fix:** for `up` alone, each site has that second source. Scenarios and campaigns are checked as before.
- **Tests:** `TestReleasedRequestDoesNotExcludeTheProposalsOfAnUnrecordedSource`; repro/reports/up_reports_violation_after_release.py.
- **Cost:** `up` cannot notice that a released request becomes a setpoint again.
