# N766: a gateway that fails after a short `close` is replaced late

Found by a model tester of the feeders, on real processes. The output dips to 0 for less than the breaker timeout. A gateway closes
its breakers, and fails before it reports that. Its load is missing for 14 s (measured).

**Cause:** the wait for the cyclic report that fixes [N760](n760-missed-close-doubles-shed-load.md). Until that report is due, this run and one in which
the gateway has missed the `close` give the site the same readings.

**Open.** The interfaces know whether a gateway has read the `close`, but the engine does not. Passing that on would separate the two runs; it has not been tried.

**Test:** repro/feeders/gateway_fails_after_short_close.py, an expected failure.
