# N41: `resume` kept the output of a hold that then ended

- **Found by** a model tester of the latest changes.
- **Symptom:** 70,000 kW stayed shed after its hold was withdrawn or had expired, although only one of 30,000 kW remained.
- **Cause:** a recovered output was pinned until a new setpoint or a command.
- **Fix:** that pin also ends once a census states holds that account for the output. A new flag tells it from the pin of a policy change.
- **Tests:** `TestRecoveredDemandFollowsTheCensus`, `TestRecoveredOutputStaysIfItsHoldsAreLost`; repro/resume/resume_pins_ended_hold.py, also with `--expire`.
- **Cost:** up to 2 bytes per value while the pin lasts. An output that equals that of the checkpoint is now pinned too.
- **A sibling:** a hold that ended before the first census looked like a lost one, so its output stayed. While the pin lasts, each member now also states the holds in its copies that still stood in the slot of its last output.
  A flag for "no disk is lost" was rejected, because it would also end the pin of a lost order. The pin still stays if no running member has kept both its copy and its last output.
  `TestHoldThatExpiredDuringAnOutageEndsTheRecoveredOutput` and repro/resume/resume_pins_hold_that_expired_in_outage.py fail without the fix.

The first attempt dropped the pin. It passed every script, but with 8 of 9 disks erased, a hold that nobody had ended did not keep its output in 4 of 5 runs on real processes.

## No fix exists for the remainder

A site's hold keeps 70,000 kW shed, its group's disks are erased, and `resume` recovers that output from another site. In one run the hold had a minute left, and in the other a day.
The running controllers have the same disks in both. Ending the pin would lose a hold in the second run, so it waits for a new setpoint or a command in both.
