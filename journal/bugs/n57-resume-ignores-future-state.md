# N57: `resume` started from 0 kW if the surviving state was ahead of the clocks

- **Found by** a model tester of the operator's tools.
- **Symptom:** the acceptors had lost their disks, and all hosts booted 10 minutes behind. The status asked for `resume`. Afterwards every site showed a valid 0 kW, without the order and the block.
- **Cause:** only horizons stop the votes under clocks that have gone back, and those were lost. The read found the right state, but no earlier slot may continue a later one, so it was silently left out.
- **Fix:** the read does not finish before the clock has passed that state. Each controller that knows of it says so, names the remedies, and refuses `resume`.
- **Not chosen:** storing its slot as a horizon. The acceptors would then count as current without being able to report the state.
- **Tests:** `TestResumeWaitsWhileAStateIsAheadOfTheClocks`; repro/resume/resume_ignores_future_state.py. The script now resumes at an acceptor, which cannot know better, and then follows the remedy.
- **Cost:** none with right clocks.
