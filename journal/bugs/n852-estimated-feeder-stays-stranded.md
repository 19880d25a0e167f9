# N852: a closed feeder without position contacts stayed stranded if it was selected by its estimate

- **Found by** a model tester of the fix for N841, on real processes. An order followed a restart before the gateway's next cyclic report.
- **Cause:** a load stood for a position only with a metered latch, and only a selected feeder got one.
- **Fix:** a load above 2% of nominal replaces the estimate of any feeder that a command can have opened, and so shows its closing.
- **Cost:** none.
- **Tests:** `TestLoadShowsTheClosingOfAFeederWithAnEstimatedLatch`; repro/feeders/estimated_feeder_without_position_stays_stranded.py.
