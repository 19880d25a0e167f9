# N125: `record` called a released request applied

- **Found by** a model tester of `resume` and `rewind`.
- **Symptom:** a proposal arrived while a release waited for its slot, and never shed. The report credited it with another site's later event.
- **Cause:** the report compared the arrival times, but a release ends every request whose first slot is at most its own.
- **Fix:** for a proposal, only the slots count.
- **Tests:** `TestReleaseEndsAProposalThatArrivesWhileItWaits`; repro/reports/record_applies_released_request.py.
- **Cost:** none.
