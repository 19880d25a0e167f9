# D3: zeroed history split slots, and zeroed vote logs counted as intact

- **Found by** two model testers.
- **Symptom:** 20 decided slots were closed as `refused` after their cells were zeroed on one running acceptor. Two zeroed vote logs lost an order and a block.
- **Cause:** zeros meant "never written" in both kinds of file.
- **Fix:** the history keeps the ranges that it has stored, and the vote log keeps the synced ones. A missing slot within them is reported, fetched again, and a known loss for recovery. Unused entries of a vote log now hold a fixed text, so any zeroed block is corruption.
- **Tests:** `TestAcceptorThatHasLostADecisionDoesNotCompleteARecoveryQuorum`, `TestHistoriesThatAreZeroedBetweenTwoStartsRefuseNoDecidedSlot`, `TestEveryZeroedPageOfAVoteLogMakesItsDiskLost`; repro/history/zeroed_history_splits_slot.py, repro/disks/zeroed_vote_logs_drop_order.py.
- **Cost:** 16 bytes of memory and one vote log entry for each run of open slots.

Wrong guess: that a file shows its own format by having padding. With its whole tail zeroed it looks like format 3. The last entry now always stays padding, so the other file shows the format.
