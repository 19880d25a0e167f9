# N56: a restart reset the output's depth

- **Found by** a model tester of the promises.
- **How it showed:** controllers that were killed just after a change reported `known_depth` 0 for their output, until they applied another slot.
- **Cause:** the depth of the slot's entry replaced the stored one. After a restart, that entry is the reloaded decision, without marks.
- **Fix:** the depth is the higher of the two, and starts anew with each applied slot.
- **Tests:** `TestRestartKeepsTheDepthOfAnOutputWhoseEntryHasNoMarks`; `repro/reports/restart_resets_output_depth.py`.
- **Cost:** none.
