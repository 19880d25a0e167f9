# N850: a feeder without position contacts that opened after its controller's restart was in no figure

- **Found by** a model tester of the fix for N810, on real processes. 16 MW were off, with 8 MW shed and none stranded. The release 55b1d67d counted it.
- **Cause:** a load stood for a position only while the feeder counted as possibly open. The first load after the restart ended that, so the later 0 kW was ignored.
- **Fix:** a load also stands for a position after a stored command without a confirmation, and after the withdrawal of an unread one (N849).
- **Limit:** without a measured load before it, 0 kW cannot be told from an idle feeder. That includes the feeders of N848.
- **Cost:** such a feeder that loses its load for another reason before its next command counts as stranded, until the load returns.
- **Tests:** `TestLossOfTheLoadAfterARestartStrandsAFeederWithoutAPosition`, `TestWithdrawnFeederWithoutAPositionIsStrandedIfItsNextLoadIsZero`;
  repro/feeders/restart_during_travel_hides_feeder_without_position.py.
