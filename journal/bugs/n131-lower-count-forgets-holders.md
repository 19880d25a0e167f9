# N131: lowering `confirmation_count` to 1 forgot the omitted holders

- **Found by** a model tester, as the cause of a loss under the [undone fix of N117](n117-stale-replica-revives-withdrawn-hold.md).
- **Symptom:** after that change, the state said that no site had a hold, although a lone one was confirmed. By the code, a later fall would not have waited for its group.
- **Cause:** with a count of 1 and a floor of 0, an omitted list means "none". Under the earlier count it meant "any site".
- **Fix:** a state that omits the holders during a change from a higher count carries a marker, until the list is complete again or the floor rises.
- **Test:** `TestLowerConfirmationCountKeepsOmittedHolders`, and `BROKEN_LOWER_COUNT_FORGETS_HOLDERS` in `spec/holders.pml`. No run on real processes has shown a loss from this alone.
- **Cost:** up to three bytes in that state.
