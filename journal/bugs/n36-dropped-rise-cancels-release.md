# N36: a rise that was never applied cancelled a release

- **Found by:** a model tester, as a lead. A lockstep test and 16 real processes then showed it.
- **Symptom:** a release was restoring load when the cluster was disarmed. A request began and ended. Afterwards the output stayed up for a minimum hold, or until another release.
- **Causes:** the decision of a rise ended the release, and dropping the rise did not undo that. Also, a mark from before a fall made part of a later rise count as applied,
  so a controller that had applied the fall shed that load again. `spec/restoration.pml` had exempted this case.
- **Fix:** a rise suspends the release or order, which resumes if all of the rise is dropped. A mark from before a rise covers none of it. The model holds without the exemption; it has no commands.
- **Wrong guess:** the first draft treated the second cause as a special case of releases. Its test showed 300, 400 and 300 kW in a row.
- **Checker:** it also ended a release at a decided rise. After an interruption it now does so only if the rise is applied.
- **Tests:** `TestReleaseResumesAfterADroppedRise`, `TestAppliedRiseEndsARelease`, `TestOnlyAnAppliedRiseEndsARelease`, the variant `BROKEN_OLD_MARK_COUNTS`; `policy/dropped_rise_cancels_release` in repro/.
- **Cost:** by the encoding, about 3 bytes in the value, from the first rise after a command until its mark.

## Three more causes

- Under `restore_only_on_release`, a step that was decided while the cluster was disarmed could reach a request, which ended the release although that request ended too. That last step now waits
  until the cluster is armed and a setpoint or a census shows the request (`TestOnlyACurrentRequestWithinOneStepEndsARelease`). Keeping the release until the step is marked was rejected by argument:
  an armed cluster could then restore load without a release.
- A step in the first L+4 slots of an outage still ended the release, because the cluster then counts as armed. Such a step now suspends the release, as a rise does, and its mark ends it.
  Without a mark the state is withheld, and the release resumes once a census shows that no controller has applied the step (`TestOnlyAnAppliedStepEndsARelease`, also for the checker).
  By the encoding that costs about 3 bytes until the mark. After an outage, the step waits for that census. If only absent sites have applied it, they follow the others.
- Without a release, the load below a dropped rise waited for another minimum hold. The unapplied rise now keeps the earlier start of that hold, and an applied part of it
  restarts it (`TestDroppedRiseKeepsTheEndOfTheMinHold`, `TestAppliedPartOfADroppedRiseRestartsTheMinHold`). By the encoding that costs 2 to 4 bytes until a rise is marked.

The Spin model has none of these rules.
