# N47: complete counts of one slot differ in `rounds` (open)

- **Found by** the black-box audit, check `counts-equal`, in one slot of the step `restart-during-change`.
- **Symptom:** after a restart of all controllers, one reported `rounds` 5 and another 8. Both totals were complete, and their other fields were equal.
- **Probable cause:** `Acknowledger.getCounts` reads the round and the hops anew for each statement. A controller that learns the counted slot between two statements
  gives two certifiers different values. Both totals are complete, and `Writer.RecordTotal` keeps the first that arrives.
  The test produces 5 and 8 in that way. The audit's run was not traced, so it can have had another cause.
- **Fix:** not attempted.
- **Test:** `TestKnownIssueCompleteTotalsOfOneSlotDifferInRounds`, an expected failure.

| Option, not tried | Assessment |
|---|---|
| Keep a controller's round and hops from its first statement | The totals agree, but omit a round that was learned late |
| Name a controller without the decision as uncounted | Fewer slots get complete counts |

Found by reading: if no controller had decided, `Writer.reportCounts` uses each controller's own round, which can differ too. The first option leaves that.
