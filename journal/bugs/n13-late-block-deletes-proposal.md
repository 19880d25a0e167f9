# N13: a late decision of a block deleted a proposal from after the unblock

- **Found by:** a model tester that checked its record of requests.
- **Symptom:** a site that was paused across `block` and `unblock` confirmed a proposal, which never acted.
- **Cause:** the state of the block deleted every source, whatever its first slot.
- **Fix:** a state deletes only the writes up to its own slot.
- **Tests:** `TestLateDecisionOfABlockEndsNoWriteFromAfterTheUnblock`; `commands/proposal_after_unblock_dropped` in repro/.
- **Cost:** none.
