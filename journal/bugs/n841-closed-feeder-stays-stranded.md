# N841: after a lost disk, a closed feeder without position contacts stayed stranded

- **Found by** a model tester of the fix for N787, on real processes.
- **Symptom:** 8,000 kW were stranded with all breakers closed, and the next order skipped that feeder.
- **Cause:** a feeder that a witness had named got a latch that was not marked as metered. Only with that mark does a load stand for a position.
- **Fix:** it gets the mark, as the feeders do that a witness restores as off.
- **Cost:** none.
- **Tests:** `TestLoadShowsTheClosingOfAFeederThatAWitnessHasNamed`; repro/feeders/lost_disk_strands_closed_feeder.py.
