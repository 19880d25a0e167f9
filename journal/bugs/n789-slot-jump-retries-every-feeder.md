# N789: a rise during the fence of a common clock step opened every feeder

Found by a model tester of the feeders, on real processes. All clocks stepped 1 h ahead. At the arming, 140 MW were off for an output of 60.

**Cause:** the fenced sites had deferred all feeders of a full window. Their retries were due by slot numbers, which jumped by 14,400, so all parts came at once. A long stall or suspension did the same.

**Fix:** missed and suspended slots do not count toward a retry.

**Tests:** `TestMissedAndSuspendedSlotsMakeNoRetryDue`; repro/feeders/rise_after_clock_step_opens_every_feeder.py.

**Cost (derived):** after an outage, the remaining parts take their 4 s each.
