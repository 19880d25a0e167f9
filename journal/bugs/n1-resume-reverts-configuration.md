# N1: `resume` took the cluster back to epoch 1

- **Found by** a model tester of the operator's tools, at bdbd3e2.
- **Symptom:** after a change, the acceptors returned with empty disks and their first cluster file. A cluster that had left shadow mode then showed a valid 0 kW instead of 70,000, and one that had entered it shed its test load.
- **Cause:** only acceptors stated their configuration. The other controllers were never asked for their epoch.
- **Fix:** a resume first fetches the newest epoch that any controller names.
- **Tests:** `TestResumeKeepsTheOrderBlocksAndEpochOfAnyRunningController`; repro/resume/resume_reverts_configuration.py.
- **Cost:** that download, which was not measured.
