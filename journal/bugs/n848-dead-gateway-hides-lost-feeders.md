# N848: stranded feeders behind a failed gateway vanished from all figures with the site's disk

- **Found by** a model tester of the fix for N787, on real processes. 32 MW were off, with 16 MW shed and none stranded.
- **Cause:** witnesses name only off feeders. The site's mark for the others ended with a command that no gateway had read.
- **Fix:** if a witness knows of more load than its points explain, a feeder whose first position is open gets the mark again.
- **Option:** witnesses could name stranded feeders too. That adds bytes to the reports of every release.
- **Second fix:** that load was in no figure until the gateway reported. The site now reports it as stranded while a feeder without a position can have it.
  Its witnesses therefore keep it, and return it after a further restart, also one with the site's own disk.
- **Cost:** a feeder that protection has opened there counts as stranded too, until it closes.
- **Tests:** `TestFirstPositionAfterALostDiskCanExplainAWitnessesStrandedLoad`, `TestWitnessesLoadIsStrandedUntilTheGatewayReports`; repro/feeders/dead_gateway_hides_lost_feeders.py.
