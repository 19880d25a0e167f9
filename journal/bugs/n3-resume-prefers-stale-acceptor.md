# N3: `resume` preferred a stale acceptor to running sites

- **Found by** a model tester of the operator's tools, at bdbd3e2.
- **Symptom:** one acceptor was off while an order shed 70,000 kW, and the others lost their disks. After a resume the output was a valid 0 kW, although two sites had run throughout.
- **Cause:** the other controllers were asked only if no acceptor had data.
- **Fix:** a resume always asks them.
- **Tests:** `TestResumeKeepsTheOrderBlocksAndEpochOfAnyRunningController`; repro/resume/resume_prefers_stale_acceptor.py.
- **Cost:** a resume takes up to 4 s while any controller is down.
