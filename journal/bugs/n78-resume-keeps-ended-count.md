# N78: `resume` brought back the confirmation count of an ended event

- **Found by** a model tester of the operator's tools.
- **Symptom:** the count rose to 2 during an event. After a later event and a resume, one stuck relay kept 50,000 kW shed.
- **Cause:** the checkpoint of the change had a floor with a count of 1, and its end wrote no checkpoint.
- **Fix:** each change of a floor with less than the configured count writes one.
- **Tests:** `TestResumeForgetsTheConfirmationCountOfAnEndedEvent`; repro/resume/resume_keeps_ended_count.py.
- **Cost:** one synced checkpoint for each fall of such a floor.
