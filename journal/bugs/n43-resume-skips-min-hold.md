# N43: `resume` skipped the minimum hold

- **Found by** a model tester of the latest changes.
- **Symptom:** load was restored 9 s after a rise, with a minimum hold of 30 s.
- **Cause:** a checkpoint of an earlier event with the same output was taken for the present state, with its timers and its release.
- **Fix:** every recovered state restarts both timers, and has no authorized fall.
- **Tests:** `TestRecoveredStateWithAnEqualOutputRestartsTheRestoration`; repro/resume/resume_skips_min_hold.py.
- **Cost:** a resume can repeat a minimum hold that had elapsed, or need a second release.
