# N848: stranded feeders behind a failed gateway vanished from all figures with the site's disk

- **Found by** a model tester of the fix for N787, on real processes. 32 MW were off, with 16 MW shed and none stranded.
- **Cause:** witnesses name only off feeders. The site's mark for the others ended with a command that no gateway had read.
- **Fix:** if a witness knows of more load than its points explain, a feeder whose first position is open gets the mark again.
- **Option:** witnesses could name stranded feeders too. That adds bytes to the reports of every release.
- **Limit:** that load is in no figure until the gateway reports, and a further restart before then loses the witness's statement.
- **Cost:** a feeder that protection has opened there counts as stranded too, until it closes.
- **Tests:** `TestFirstPositionAfterALostDiskCanExplainAWitnessesStrandedLoad`; repro/feeders/dead_gateway_hides_lost_feeders.py.
