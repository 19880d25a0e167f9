# N70: the checker reported a broken promise after shadow mode ended

- **Found by** a model tester of the clients, on `gridpact up`.
- **Symptom:** every slot after the change was a violation, if a hold or an order had stood. The controllers were right.
- **Cause:** the reference specification had no rule for the end of shadow mode. Violations appear 33 s late, so a short look at the page had missed them.
- **Fix:** that change is a release which no restoration policy delays. The output must then be 0 kW.
- **Tests:** `TestLeavingShadowModeMustEndHoldsAndOrdersAtOnce`; repro/reports/up_reports_violation_after_shadow_mode.py.
- **Cost:** none.
