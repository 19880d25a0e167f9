# N849: an `open` without a TCP acknowledgement left its feeder in no figure

- **Found by** a model tester of the fix for N843, which had caused it, on real processes. One direction of the gateway's link was down.
- **Cause:** the command was withdrawn as unread although it had arrived, so the later open position looked like a trip.
- **Fix:** a withdrawn feeder whose next position is open is stranded. See also N854.
- **Option:** storing it as possibly open would strand all withdrawn feeders of a dead gateway after a restart.
- **Second fix:** that load was in no figure until the gateway reported. The IEC 104 server now tells the site of each `open` that it sends.
  If that ends unacknowledged, the feeder is stranded until its next position. After a restart, the witnesses return that load (N848).
- **Cost:** a gateway that fails with an open connection strands the feeders of the next `open` until it reports. That run has the same packets at the controller.
- **Tests:** `TestWithdrawnFeederIsStrandedIfItsNextPositionIsOpen`, `TestUnacknowledgedOpenIsStrandedUntilTheNextPosition`; repro/feeders/unacknowledged_open_hides_feeder.py.
