# N150: the checker ended a minimum hold too early after an outage

- **Found by:** the control run of [N146](bug-n146-applied-rise-is-forgotten.md), in which no disk is lost.
- **Symptom:** one site applied a rise in slot 42, while the four others were down for 2 s. The minimum hold counted from slot 55, but the checker required the fall 80 slots after slot 42.
- **Cause:** the checker took a timely mark for the start of the timer, although nothing was decided in its due slot. The controllers were right: the four sites shed that load only after the outage, and valid outputs are equal, so the earlier fall would have cut their minimum hold by 3 s.
- **Fix:** the checker's latest start of a timer holds only if the due slot has an output. Otherwise it uses the bound that it has for any late mark. Its lower bound is unchanged.
- **Tests:** `TestOnlyAnOutageInItsDueSlotDelaysAMinHold`; `outage-extends-min-hold.yaml` in testdata/campaign, which failed with 19 of 20 seeds, and now with none (simulated).
- **Cost:** none.
