# N628: a refused request for maintenance stays in force

- **Found by:** a model developer, whose run was not kept. It was reproduced on real processes from its description; the steps that act at once were not.
- **Symptom:** all links failed just as two acceptors were asked for maintenance, and both commands got 504. The roster then admitted one. The other stayed `entering` for good:
  it acknowledged each slot and applied none, so restoration steps would pass without it.
- **Cause:** only the wait for the reply ended a request that the roster refuses.
- **Fix:** the controller keeps watching an unanswered request, ends it at a refusal, and logs that. The simulator does the same, also only in the process that took the command.
- **Cost:** none measured.
- **What remains:** the disk does not show whether a request was admitted. So one whose process restarts before that stays in force, like a confirmed one. The status shows `entering`, and a repeated `on` is refused.
- **Test:** `repro/maintenance/refused_maintenance_stays_in_force.py`.
