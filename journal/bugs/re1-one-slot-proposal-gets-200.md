# RE1 and N629: a proposal for one slot gets 200 and sheds nothing

- **Found by:** a model tester of the documented limits. Under undeclared delay, 17 of 40 such proposals were no slot's output.
- **Cause:** the write has no hold, so it counted as protected at once.
- **Fix:** the reply waits for the slot's decision. It is 200 only if the setpoint is at least the proposal and the output follows it, and else 504.
  A proposal of 0 kW also succeeds in a refused slot that retains nothing.
- **Rejected:** offering it again, which would shed load in a slot that the client has not asked for. Deriving the reply from the source's
  progress, which a later write advances too.
- **Cost:** the reply takes until the next cut-off plus the decision. With 9 real processes on an overloaded host, the median rose from 58 to 64 ms to 144 to 161 ms,
  and the maximum from 249 to 311 ms, in three alternating runs of 40 proposals each. 9 of those 120 got no 200. A client that waits for each reply can no longer propose for every slot if a decision takes
  over a slot, so the lab's proposer sends these requests concurrently. With a `confirmation_count` above 1, a proposal that too few sites confirm gets 504,
  because the decision does not show whether it has arrived.
- **Sibling,** found by a model tester of this fix: after a crash, the slot's mark waits for a lease, and the next slot can supersede it. The reply was 200, and no site showed the value.
  So a rise now also waits until this controller has applied it, like an order (repro/holds/one_slot_proposal_gets_200_in_unmarked_slot.py). The figures above are from before that.
  An earlier, higher output counts only if no fall is decided after it (one_slot_proposal_gets_200_from_earlier_output.py there, from the next model tester).
- **Tests:** `TestOneSlotProposalSucceedsOnlyIfItsSlotTakesItIntoAccount`, `repro/holds/one_slot_proposal_gets_200_and_sheds_nothing.py`. The audit checks each such 200 against its slot.
