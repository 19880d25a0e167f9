# N786: a site that returned in the slot of a rise skipped its feeders

Found by a model tester of the feeders, on real processes. After a mass outage, up to 6 of 15 feeders of priority 1 stayed on, and priority 2 was shed instead.

**Cause:** a returning site took all of its feeders in the window for replaced. But the estimate of a rise includes the sites that its slot lists.

**Fix:** the site skips only the feeders that the window had before that rise.

**Test:** `TestReturningSiteOpensWhatARiseAddsInThatSlot`.

**Cost:** none known.

The tester's script also shows sites that are listed one slot after the rise. Others have replaced those, so they still skip their feeders: opening them would shed that load twice.
