# N849: an `open` without a TCP acknowledgement left its feeder in no figure

- **Found by** a model tester of the fix for N843, which had caused it, on real processes. One direction of the gateway's link was down.
- **Cause:** the command was withdrawn as unread although it had arrived, so the later open position looked like a trip.
- **Fix:** a withdrawn feeder whose next position is open is stranded. See also N854.
- **Option:** storing it as possibly open would strand all withdrawn feeders of a dead gateway after a restart.
- **Limit:** that load is in no figure until the gateway reports, and a restart before then loses the mark.
- **Tests:** `TestWithdrawnFeederIsStrandedIfItsNextPositionIsOpen`; repro/feeders/unacknowledged_open_hides_feeder.py.
