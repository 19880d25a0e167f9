# N760: a `close` that no gateway read doubled the shed load

Found by a model tester of the feeders, on real processes. A request dipped from 40 MW to 0 between two polls, and 80 MW were shed.

**Cause:** since the fix of [N706](br4-useless-feeder-counts-as-shed.md), only a new position confirms an `open` that follows a `close`. A gateway that has missed both
commands has no change to report, so its feeders were replaced at the breaker timeout, before its cyclic report.

**Fix:** if `open` follows within the breaker timeout, an open feeder stays pending until a position arrives, or the cyclic report of 10 s is overdue.

**Tests:** site_test.go; repro/feeders/unseen_close_doubles_shed_load.py.

**Cost (derived):** a gateway that closes the breaker and fails within such a dip is replaced up to 10 s and one timeout later.
Until the report, the load is pending, so it is missing from the shed load, and a fall cannot count on it.

Confirming the last position at the timeout was rejected: the feeder of that failed gateway would count as off for the whole event.
