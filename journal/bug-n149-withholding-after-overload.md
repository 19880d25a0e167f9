# N149: a short overload disarms the outputs for 11 s (open)

- **Found by:** a simulated emergency of 150 controllers on 128 kbit/s, without a fault. All sites lower their holds in each of 18 slots.
- **Symptom:** the outputs stay disarmed, with their load shed, long after marks have resumed. With 8 of 12 seeds, one is disarmed over 5 s after the emergency. With 3 of them, no controller applies any of 40 slots.
- **Cause,** traced with seed 9: the overload interrupts the marks, so the states from slot 98 on are withheld, and the action delay rises from 5 to 15. The first census after the gap, in slot 115, lowers the floor only to an earlier setpoint, which no site requests any more.
  So the withholding lasts until the second, in slot 127. That slot is due in slot 142.
- **Why the wait stays:** a withheld output stems from ended requests, and would shed load at a controller whose output is lower.
- **Not attempted:** applying a withheld state where it lowers the output. Controllers with different outputs would then disagree on whether to apply it.
- **Test:** `withholding-after-overload.yaml` in testdata/known.
- **Cost:** there is no fix, and so no cost of one.
