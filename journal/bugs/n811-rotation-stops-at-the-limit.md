# N811: rotation stops without an alarm while the window is at its limit

Found by the campaign's check of rotation ([CI4](ci4-checker-compares-with-equipment.md)), in 4 of 650 simulated runs.

**Cause:** a rotation step adds feeders only below the limit of twice the output plus 100 MW. Breakers that fail to open count toward it, and so does one
large feeder. The output is covered, so there is no alarm, and the open feeders stay open for the event.

**Fix:** the limit of a step refers to the reported off load, if that exceeds the output. A confirmed feeder counts with at most twice its
off load, so only unconfirmed ones can reach that limit. If they do, the rotation still pauses, and the totals raise `rotation_blocked`.

**Why it must pause there:** in one run, each added breaker fails to open. In another, each opens, and its gateway repeats the last position and load.
The reports are equal. Further steps are right in the first run, and shed the whole priority in the second.

**Option:** applying the same limit to a shortfall would weaken the bound for meters that all read low.

**Cost (derived):** a step can have one more large feeder off than before, until the oldest closes.

**Tests:** `TestRotationContinuesWithAFeederAboveTheLimit`, `TestRotationThatStuckBreakersBlockRaisesAnAlarm`. The history's checker and the
comparison with the equipment use the new limit for rotation steps: the first allows more, and the second excuses less.
