# N77: after `resume`, the output of a timed order outlasted it

- **Found by** a model tester of the operator's tools.
- **Symptom:** 60,000 kW stayed shed after the order had expired, although only a hold of 20,000 kW remained.
- **Cause:** the output was pinned whenever it differed from that of the checkpoint, even if the checkpoint's order accounted for it.
- **Fix:** only an output above the order is pinned. Otherwise the checkpoint's retained setpoint is cut to the output, and ends as usual.
- **Tests:** `TestRecoveredOutputOfAnOrderEndsWithIt`; repro/resume/resume_pins_timed_order.py.
- **Cost:** none.
