# N771: `resume` ignored an output that a site had only adopted

- **Found by** a model tester of the core, on real processes.
- **Symptom:** a running site showed an adopted 70,000 kW. All others lost their disks, and `resume` gave a valid 0 kW.
- **Cause:** only the output from before the start counted for the newest state. The existing test kept a site running that had applied the slot.
- **Fix:** each adopted output counts in the same way.
- **Tests:** `TestResumeKeepsAnOutputThatOnlyItsAdopterHolds`, repro/resume/resume_ignores_adopted_output.py.
- **Cost:** none found.
