# N628: a refused request for maintenance stays in force

- **Found by:** a model developer, whose run was not kept. It was reproduced on real processes from its description; the steps that act at once were not.
- **Symptom:** all links failed just as two acceptors were asked for maintenance, and both commands got 504. The roster then admitted one. The other stayed `entering` for good:
  it acknowledged each slot and applied none, so restoration steps would pass without it.
- **Cause:** only the wait for the reply ended a request that the roster refuses.
- **Fix:** the controller keeps watching an unanswered request, ends it at a refusal, and logs that. The simulator does the same.
- **After a restart:** the disk at first did not show whether a request was admitted, so it stayed in force like a confirmed one. The file `maintenance` now names the client until a roster
  admits the request, and the reply waits until it is empty again. Earlier releases wrote it empty, and never read it. An unreadable file or a copy counts as admitted, so no confirmed maintenance ends.
- **Cost:** one more synced write for each `maintenance on`.
- **Tests:** in `repro/maintenance`, `refused_maintenance_stays_in_force.py` and `refused_maintenance_outlasts_restart.py`.
