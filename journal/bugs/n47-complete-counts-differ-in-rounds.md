# N47: complete counts of one slot differed in `rounds`

- **Found by** the black-box audit, check `counts-equal`, in one slot of the step `restart-during-change`.
- **Symptom:** after a restart of all controllers, one reported `rounds` 5 and another 8. Both totals were complete, and their other fields were equal.
- **Causes:** the audit's run was not traced, but the code had two, and both are fixed.
  1. `Acknowledger.getCounts` read the round and the hops anew for each statement. A controller that learned the counted slot between two statements gave two certifiers different values.
  2. If no controller had decided the slot, `Writer.reportCounts` took each controller's own round. Announcers of different rounds can decide the same value.
- **Fix:** a controller's part is fixed by its first statement. A certifier does not publish a total that would be complete without any round.
- **Tests:** `TestCompleteTotalsOfOneSlotAreEqual` and `TestTotalWithoutARoundIsNotComplete`. The lab's checker had exempted `rounds` and `hops` from the comparison, and now compares all fields of complete counts.
- **Cost:** a slot that nobody has decided when everybody acknowledges the next one gets no complete counts. It got exact datagrams and an unreliable round before. No datagram is added.

| Option that lost | Reason |
|---|---|
| Name a controller without the decision as uncounted | A slot that a chain of crashes delays beyond the next one would get no counts at all, and its round count matters most |
| Publish complete counts with `rounds` 0 | They would be equal, and wrong |
