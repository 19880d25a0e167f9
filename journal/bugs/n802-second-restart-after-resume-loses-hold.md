# N802: a second restart after `resume` lost a confirmed hold

- **Found by** a model tester of the fix for OU9, which had caused it, on real processes.
- **Symptom:** only one site's disk had its hold. The site started after `resume`, and restarted before a census had named the hold. The output fell to 0 kW instead of 30,000.
- **Cause:** the first decision replaced the checkpoint by the recovered state, in which the site's bound has only the step without a source. The next process read that as no hold.
- **Fix:** that step of a checkpoint counts for all sources, if the state has the new flag of a recovery.
- **Wrong guess:** that only a recovery makes such a step. So does a site that has missed a release. Without the flag, its restart kept the load shed although its master wrote 0 kW,
  as a model tester of this fix showed (repro/holds/restart_after_missed_release_keeps_ended_hold.py).
- **Test:** repro/resume/second_restart_after_resume_loses_hold.py. The tester's version also required the fall to 30,000 kW before the site's master writes again, which this fix does not give.
- **Cost:** such a site keeps the whole held load until its sources write, or until `release --absent`, like one without its disk. [N1025](n1025-restart-after-resume-keeps-timed-hold.md) limits that to a site whose hold the recovered state lacks.
