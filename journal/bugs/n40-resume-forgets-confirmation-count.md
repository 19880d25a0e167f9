# N40: `resume` let one site keep the load shed

- **Found by** a model tester of the latest changes.
- **Symptom:** with a confirmation count of 2, one stuck relay kept 50,000 kW shed after a resume.
- **Cause:** a recovered floor always had a count of 1.
- **Fix:** the checkpoint's floors keep their counts, and any excess has the configured one, as after an ordinary rise. Only a state without a checkpoint has a count of 1.
- **Tests:** `TestRecoveredDemandFollowsTheCensus`; repro/resume/resume_forgets_confirmation_count.py.
- **Cost:** none known.

The configured count for the whole floor would drop a hold from before the count was raised.
