# N880: one round without the origin's acknowledgement abandoned a change

**Found by** a model tester of the operator's tools. On 64 kbit/s, a table of 1,200 feeders was abandoned after 5 to 20 s in 8 of 9 runs without a fault, and the reply blamed the disks. `55b1d67d` does so too.

- **Cause:** until the first download ends, the origin is the only holder. After 4 s, a round without a synced holder abandoned the change, and a certifier concludes a round with a majority of the acknowledgements.
- **Fix:** that timeout, like the one of 2 minutes, runs from the last chunk that any controller has received. The acknowledgement already had the flag.
- **Option:** awaiting the origin's acknowledgement would let a failed origin block all changes for 2 minutes.
- **Cost:** if the origin fails, its peers first pass on the chunks that they have. In a simulated test with 600 kB, the change ended 23 s after the failure instead of at once.
- **Tests:** `TestChangeIsNotAbandonedByARoundWithoutItsOnlyHolder`, `TestChangeWithoutAHolderIsAbandonedSoonAfterItsLastChunk` and repro/configuration/feeder_table_abandoned_on_slow_links.py, which passed 3 of 3 runs.
