# N123: `resume` restored load that waited for a release

- **Found by** a model tester of `resume` and `rewind`.
- **Symptom:** `config offline` turned `restore_only_on_release` off, and the acceptors lost their disks. After `resume`, a usual 0 kW restored 50,000 kW.
- **Cause:** the wait survived only in a checkpoint, and its start wrote none.
- **Fix:** the start of a wait writes a checkpoint, unless the last one has a wait. A recovered output that is higher than that of the checkpoint keeps the wait too. N126 is the other half.
- **Not chosen:** reading the policy of the checkpoint's epoch. A coordinator can lack it, and a wait outlasts that epoch.
- **Tests:** `TestResumeKeepsTheWaitForAReleaseOfAnEarlierPolicy`; repro/resume/resume_restores_awaiting_load.py.
- **Cost:** about one more checkpoint per event under that policy.
