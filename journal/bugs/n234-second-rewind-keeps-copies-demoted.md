# N234: a second rewind disabled the fix of N60

- **Found by:** a model, as a lead. Shown in lockstep only.
- **Symptom:** the copies of a hold had missed a rewind by bdbd3e2, and a later one by this release. A `release` from before the hold ended it, and the output fell to 0 kW.
- **Cause:** demoted copies were restored and aligned only while the state had no rewind distance at all.
- **Fix:** with a distance, every rewind but the last still counts, at its slot minus that distance.
- **Test:** `TestUnrewoundHoldKeepsItsOrderWithAReleaseThroughASecondRewind`.
- **Cost:** the open part of [N60](n60-late-rewind-after-upgrade.md) now applies after a second rewind too.
