# N810: a breaker that opened after its controller's restart was hidden

Found by the campaign's comparison of the totals with the equipment ([CI4](ci4-checker-compares-with-equipment.md)), in 4 of 500 simulated runs.
On real processes, 16 MW were off, and the fleet view had 8 MW as shed and none as stranded.

**Cause:** the site had stored its command to open. Its next process got a closed position first, because the breaker was still moving,
and dropped the record. It then took the opening for a trip.

**Fix:** a stored command without a confirmation stays in the record until the next command. An open position before that counts
as its result. Keeping the feeder as possibly open for a breaker timeout was rejected, because a returning site would then open a feeder that others have replaced.

**Cost:** a trip of that feeder before its next command counts as stranded.

**Tests:** `TestBreakerThatOpensAfterARestartIsStranded`, `repro/feeders/restart_during_travel_hides_open_feeder.py`.
