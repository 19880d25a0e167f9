# N196: the status recommends `resume`, which is then refused

- **Found by** `resume/resume_drops_order_and_blocks`, which failed once on a loaded host.
- **Symptom:** 200 ms after a quick restart with empty disks, the status named `gridpact resume`. For up to 0.7 s of the next second, the command got 409.
- **Cause:** the controller fetched the last decisions from before the restart. They were recent, so it no longer counted as stalled.
- **Fix:** the status names that remedy only once such decisions are too old for that.
- **Cost:** on the reference link, it does so about 1 s after the start at the earliest.
- **Test:** `TestStatusKeepsRecommendingResumeOnceItHas`.
