# N36: a rise that was never applied cancelled a release

- **Found by:** a model tester, as a lead. A lockstep test and 16 real processes then showed it.
- **Symptom:** a release was restoring load when the cluster was disarmed. A request began and ended. Afterwards the output stayed up for a minimum hold, or until another release.
- **Causes:** the decision of a rise ended the release, and dropping the rise did not undo that. Also, a mark from before a fall made part of a later rise count as applied,
  so a controller that had applied the fall shed that load again. `spec/restoration.pml` had exempted this case.
- **Fix:** a rise suspends the release or order, which resumes if all of the rise is dropped. A mark from before a rise covers none of it. The model holds without the exemption; it has no commands.
- **Wrong guess:** the first draft treated the second cause as a special case of releases. Its test showed 300, 400 and 300 kW in a row.
- **Checker:** it also ended a release at a decided rise. After an interruption it now does so only if the rise is applied.
- **Tests:** `TestReleaseResumesAfterADroppedRise`, `TestAppliedRiseEndsARelease`, `TestOnlyAnAppliedRiseEndsARelease`, the variant `BROKEN_OLD_MARK_COUNTS`; `requests/dropped_rise_cancels_release` in repro/.
- **Cost:** by the encoding, about 3 bytes in the value, from the first rise after a command until its mark.

## What is left

- `TestKnownIssueEndedRequestWithinOneStepEndsARelease`: under `restore_only_on_release`, a step that is decided while the cluster is disarmed can reach a request, which ends the release.
  Keeping it until the step is marked was rejected by argument: an armed cluster could then restore load without a release.
- `TestKnownIssueDroppedRiseRestartsTheMinHold`: without a release, the load below a dropped rise waits for another minimum hold. A fix needs the earlier timer in the state, and was not attempted.
