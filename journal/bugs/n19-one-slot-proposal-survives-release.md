# N19: a proposal for one slot survived a later release

- **Found by:** a model tester of the record.
- **Symptom:** a proposal and then a release were accepted before the same cut-off. That slot shed 120,000 kW, and the refused slots after it retained that.
- **Cause:** such a proposal has no first slot in its offer, and was taken to be newer than any release.
- **Fix:** a release ends every proposal for its own slot. One that was sent after the release, but before its reply, is ended too, as a standing one always was. The same mistake was in leaving shadow mode, which ended requests only through the last decided slot: a test proposal from just before the change, or from a stall, shed real load. It now ends them through its own slot.
- **Tests:** `TestReleaseEndsAOneSlotProposalForItsOwnSlot`, `TestTestProposalForTheFirstSlotAfterShadowModeShedsNothing`; `commands/one_slot_proposal_survives_release` in repro/.
- **Cost:** none.
