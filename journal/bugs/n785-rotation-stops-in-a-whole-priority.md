# N785: rotation stopped once the window had a whole priority

Found by a model tester of the feeders, on real processes. 6 of 10 feeders stayed open for the rest of an event, although the inhibits of the other 4 had ended.

**Cause:** a step could add no feeder, the oldest could not leave without a surplus, and skipped feeders were retried only during a shortfall.

**Fix:** such a step retries its part of that priority's skipped feeders. Their load lets the oldest ones close.

**Tests:** `TestRotationRetriesSkippedFeedersOfAWholePriority`; repro/feeders/ended_inhibit_never_resumes_rotation.py.

**Cost (derived):** under an action delay above one slot, that surplus can last until the next step.
