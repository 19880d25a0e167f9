# N780: an inhibited feeder stayed pending, and blocked an order and the rotation

Found by a model tester of the feeders, on real processes. A gateway failed around a `close`, and an operator inhibited its site. 15 of 25 MW were off after 60 s.

**Cause:** an inhibited feeder stayed selected if its last position was open, even if that was from before the `close`. It was neither off, nor did it get a command whose timeout could end the wait.

**Fix:** it stays selected only if it counts as off. Otherwise it is skipped and stranded.

**Tests:** `TestInhibitedFeederWithAnOutdatedPositionIsNotPending`; `inhibited_feeder_stays_pending` and `inhibit_at_silent_gateway_stops_rotation` in repro/feeders.

**Cost:** none known.
