# W1: an ended request shed load when the cluster was armed again

- **Found by:** a model tester's checker of recorded histories.
- **Symptom:** a relay wrote 80,000 kW and then 0 while more than `max_excluded` sites were absent. When they returned 14 s later, every site had a valid 80,000 kW for a slot, or for a whole restoration.
- **Cause:** offers raise the floor without a certificate, but only a census lowers it. The first certificate applied the floor before its own census took effect.
- **Fix:** a state that is decided without a recent mark, and that no current request accounts for, is withheld: it changes no output. A restoration policy does not protect a rise that, by a census, nobody has applied. A sibling is fixed too: if the first certified slot had no output, a rise from up to 16 s earlier was applied. [Decided and applied](../decided-and-applied.md) has the rules and their limits.
- **Tests:** `TestRequestThatEndedWhileDisarmedShedsNothing`, `TestWithheldStateNeverChangesTheOutput`, `TestRiseThatIsMarkedLongAfterItWasDueIsNotApplied`; `policy/ended_request_sheds_after_rearm` in repro/.
- **Cost:** after an outage, a rise that only a hold accounts for comes L slots later, or 13 slots at L = 1 if its whole replica group is absent (lockstep tests). A current proposal or order of that value is not delayed.

The campaign later found a sibling (seed 31000115). A controller missed a fall, and a withheld rise returned to its output. It applied that slot, because nothing changed for it, and so showed a valid output
that the others had never applied. Such a state is now withheld from it too (`TestOutputFromBeforeAnUnappliedRiseDoesNotApplyIt`).

Since [the holders](../holders.md), an absent group without a hold no longer lets an ended request through (`TestEndedRequestShedsNothingWhileAGroupWithoutAHoldIsAbsent`).

## What is left

- **A group that can have a hold is absent.** `TestHoldOfAnAbsentGroupLooksLikeAnEndedRequest` runs an outage in which another site requests 800 kW and withdraws it. In one run the group confirms a hold of 800 kW before it fails, and in the other none.
  All decisions, and the disks and censuses of all running controllers, are equal. The first run must shed, so the second does.
- **A proposal for one slot.** In one run its client relies on the refused slots to keep the load shed, as the manual allows. In the other its need has ended. Both send the same request and nothing after it. Proposing 0 kW tells them apart.
