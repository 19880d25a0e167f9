# N766: a gateway that fails after a short `close` was replaced late

Found by a model tester of the feeders, on real processes. The output dips to 0 for less than the breaker timeout. A gateway closes
its breakers, and fails before it reports that. Its load was missing for 14 s (measured).

**Cause:** the wait for the cyclic report that fixes [N760](n760-missed-close-doubles-shed-load.md). Until that report is due, this run and one in which
the gateway has missed the `close` give the site the same readings.

**Fix:** the site [knows which commands were read](n708-dead-gateway-blocks-order.md). It awaits no cyclic report while the last one is the `close`.

**Tests:** `TestPositionFromBeforeAClosingConfirmsNoOpening`, which has its limit of 1 s again; repro/feeders/gateway_fails_after_short_close.py.

**Cost:** none known.

Ending the wait at any read of the `close` was rejected. The reader can be a display, or a gateway that reads the `open` before it has moved the breaker, and both would shed twice.
So a gateway that also reads the `open`, and then fails, still takes 14 s: until its report is due, it equals those.
