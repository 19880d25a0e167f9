# N1123: a proposal that no decision covers succeeds once its source withdraws it

- **Found by:** a model tester, on real processes.
- **Symptom:** a site's outbound datagrams were dropped. Its proposal of 50,000 kW got 200 when its source withdrew it, and nothing was shed.
- **Cause:** `ProtectedID` and `ConfirmedID` include all earlier writes of the source, and a write of 0 is protected at once.
- **Fix:** the registry records whether a decision has covered each hold, or a later one of at least its value. Only then does the hold's reply succeed.
  Otherwise its outcome is unknown, at the latest once the site has a decision that follows the write's last slot. No datagram changes.
- **Rejected:** an unknown outcome for every replaced write. A master that pipelines several writes in a slot would get exception 11 without a fault.
- **Limit:** a write that is replaced before its first slot succeeds with the later write, for that reason. The simulator's clients still use only the two IDs.
- **Cost:** such a reply waits for its own slot's decision. Under a stride, a new value that is lowered before the next instance gets an unknown outcome.
- **Tests:** `TestReplacedHoldIsCoveredOnlyByADecisionOfAtLeastItsValue`, `repro/holds/withdrawal_confirms_unprotected_proposal.py` and
  `pipelined_replacements_are_confirmed.py`.

## N1201: a write that is repeated within its slot

Two model testers showed on real processes that the first of two equal writes in one slot got 200 after the withdrawal, and the second 504. The first is deleted, so no coverage was found for it.
It now has the coverage of the next write, at no cost. The test is `TestWriteWithoutASlotHasTheCoverageOfItsReplacement`.
