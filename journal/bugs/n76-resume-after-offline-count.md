# N76: `resume` after an offline rise of the confirmation count dropped a hold

- **Found by** a model tester of the operator's tools.
- **Symptom:** one site held 50,000 kW. `config offline` raised the count to 2, and the acceptors lost their disks before the start. The output became a valid 0 kW.
- **Cause:** since N40, a recovered floor had the count in force, because every epoch was taken to have a checkpoint. An offline one has none before its first decision.
- **Fix:** it has the count of the checkpoint's epoch, or 1 if the coordinator lacks that configuration.
- **Tests:** `TestResumeKeepsAHoldFromBeforeAnOfflineRiseOfTheConfirmationCount`; repro/resume/resume_drops_hold_after_offline_count.py.
- **Cost:** if every running controller has the checkpoint of an earlier epoch, fewer sites than configured can keep the recovered load shed.
