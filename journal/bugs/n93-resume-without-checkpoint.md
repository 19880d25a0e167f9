# N93: `resume` without a checkpoint let one site keep the load shed

- **Found by** a model tester, in the code. bdbd3e2 wrote no checkpoint, so this is any resume directly after an upgrade.
- **Symptom:** the confirmation count had never been below 2, and one stuck relay kept the recovered output.
- **Cause:** the hold behind that output can stem from any epoch, so [N40](n40-resume-forgets-confirmation-count.md) left it a count of 1.
- **Fix:** a recovered floor has the lowest count of all epochs since its checkpoint, or since the first. An epoch that the coordinator lacks counts as 1. That also extends [N76](n76-resume-after-offline-count.md) to several offline changes in a row.
- **Test:** `TestResumeWithoutACheckpointHasTheLowestConfirmationCountOfAllEpochs`, which deletes the checkpoints.
- **Cost:** none known.
