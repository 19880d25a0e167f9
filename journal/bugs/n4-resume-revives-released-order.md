# N4: `resume` revived an ended order and block

- **Found by** a model tester of the operator's tools, at bdbd3e2.
- **Symptom:** an order of 60,000 kW and a block stood during a change of the committee, and were ended later. The new acceptors lost their disks, and after a resume both stood again.
- **Cause:** only votes stored commands. A former acceptor's last vote was the newest one left, however old it was.
- **Fix:** the checkpoint of [D10](d10-resume-loses-state.md), which each controller stores after a command, is newer than that vote.
- **Tests:** `TestResumeKeepsTheOrderBlocksAndEpochOfAnyRunningController`; repro/resume/resume_revives_released_order.py.
- **Cost:** that of the checkpoint.
