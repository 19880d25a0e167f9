# N136: a rewind left a future slot in `no-votes`

- **Found by** a model tester, from reading the code. Shown in a unit test, not on real processes.
- **Symptom:** a site had written the file under a clock that was ahead. If it missed its promotion to acceptor after the rewind, its votes counted as lost until that time.
- **Cause:** the rewind lowered `LostThrough` only in the vote files.
- **Fix:** it lowers that of `no-votes` too, to the slot before the rewind.
- **Test:** `TestRewindLowersTheLostSlotsOfAnEmptyVoteLog`.
- **Cost:** at most one more synced write per rewind.
