# N1160: after `resume`, a site's first write ended the hold of its other source

- **Found by:** a model tester of the starts, on real processes. 55b1d67d did not have the bug.
- **Symptom:** a site returned after `resume`, and its Modbus master wrote its cyclic 0 kW at once. Its confirmed HTTP hold of 30,000 kW was lost, and the output fell to 0.
- **Cause:** a recovered state covers the holds that it can lack by a step without a source. A lowering names its sources, so their intersection was empty, and the site then dropped its inheritance.
- **Fix:** a lowering counts that step for every source, as a restart does. The other intersections of bounds already did.
- **Cost:** none.
- **Tests:** `TestLoweringAfterAResumeKeepsTheHoldOfAnotherSource`, `repro/resume/early_write_after_resume_loses_hold.py`.
