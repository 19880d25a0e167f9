# N807: `resume` just after a change was scheduled fenced the survivor, and blocked all changes

- **Found by** a model tester of `resume`, on real processes. The fix of N790 had caused it.
- **Symptom:** all sites were killed within 100 ms of the first decision of the stage `scheduled`, and all but one lost their disks. After `resume` the stage stayed `scheduled`, and the survivor was fenced.
- **Cause:** the cluster decided that stage beyond the new epoch's start slot. Those slots counted as proof that the epoch was lost, so its only holder fell silent before anybody had fetched it.
- **Fix:** a slot of that stage confirms the earlier epoch only up to the start slot.
- **Test:** repro/resume/resume_during_scheduled_change_blocks_changes.py.
- **Cost:** none found.
