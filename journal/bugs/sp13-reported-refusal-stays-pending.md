# SP13: a reported refusal of a stride stays pending

- **Found by:** the fault campaign, seeds 7200380 and 111000372. A model tester reproduced it on real processes.
- **Symptom:** t acceptors are dead, and the others lose power just after they report a slot that a stride refuses. The decision before it returns, but that slot stays `pending`.
- **Cause:** an implied slot has no vote, so only the rarely synced history has it. Neither a stored decision nor a vote said which slots it implies,
  and without such a proof recovery needs a majority plus t restarted acceptors.
- **Fix:** both store that number, in spare bits. Catch-up closes the slots that a stored decision implies. Recovery closes them if a majority has voted in one
  ballot before promising any of them, which is the coordinator's own condition (`stride.pml`).
- **Tests:** `TestStoredDecisionClosesItsImpliedSlotsWithoutAPeer`, `TestRecoveryRefusesImpliedSlotsOnlyWithAMajorityOfPrecedingVotesInOneBallot`,
  the scenario `power-cut-in-an-implied-slot`, and `repro/history/reported_refusal_stays_pending.py`. Simulated, 9 of 12 seeds of that scenario failed before, and 0 of 24 after.
- **Cost:** no further byte or sync, derived.
- **What is left:** the slot still waits for a recovery quorum if no disk has the decision, and later ballots have replaced the votes that proved it, or an earlier release cast them.
