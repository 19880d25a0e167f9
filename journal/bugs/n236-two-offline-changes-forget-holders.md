# N236: two offline changes in one stop forgot the omitted holders

- **Found by:** a model tester of the fix of [N131](n131-lower-count-forgets-holders.md), on 20 real processes.
- **Symptom:** one offline change lowered `confirmation_count` to 1, and another followed before a start. A site with a lone hold stayed down with two replicas. The next shed fell to a valid 0 kW.
- **Cause:** the omitted holders were read with the lowest count since the base's epoch, under which they mean "none".
- **Fix:** they are read with the count of the base's own epoch. An unknown one counts as above 1. The tester's script then passed.
- **Test:** `TestLowerConfirmationCountKeepsOmittedHolders`, and `TestUnknownEpochOfThePredecessorHasAConfirmationCountAboveOne` for a coordinator that lacks the epoch.
- **Cost:** if the coordinator lacks that epoch, every site counts as a holder until the list expires.
