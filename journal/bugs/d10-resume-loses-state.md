# D10: `resume` ignored what running controllers had

- **Found by** a model tester of the operator's tools.
- **Symptom:** after `resume`, an order and the blocks were gone. An expired request made the state unreadable, and so a permanent order.
- **Cause:** only votes stored more than the kilowatts.
- **Fix:** each controller stores a checkpoint of the decided value after a command or a change of the epoch. A recovered state drops expired requests.
- **Tests:** `TestResumeKeepsTheOrderBlocksAndEpochOfAnyRunningController`, `TestRecoveredStateDropsExpiredRequestsAndKeepsTheBlocks`; repro/resume/resume_*.py, repro/commands/recovered_state_becomes_permanent_order.py.
- **Cost:** one replaced file per command and controller. A resume takes up to 4 s while any controller is down.

Recovering the output as an order without an owner would keep the load shed, but lose the blocks, and never end. Storing every change of the state would add two flushes for each change of the output.
At first the checkpoint was synced only every 5 s; see [N62](n62-resume-loses-recent-command.md).
