# N150: an outage just after a rise extends its minimum hold (open)

- **Found by:** the control run of [N146](bug-n146-applied-rise-is-forgotten.md), in which no disk is lost.
- **Symptom:** one site applied a rise in slot 42, while the four others were down for 2 s. The minimum hold counted from slot 55, but the checker counts it from slot 42. The scenario fails with 19 of 20 seeds.
- **Cause:** the hold starts with the first decided slot that reflects the rise's mark, and the outage delayed that slot.
- **Not attempted:** an earlier start, which would shorten the hold at the sites that applied the rise only after the outage. The checker's bound may be what is wrong.
- **Test:** `outage-extends-min-hold.yaml` in testdata/known.
