# N761: a feeder that an event had left open closed during the next one

Found by a model tester of the feeders, on real processes. A gateway was down during a release, and returned during an order
of 80 MW that needed every feeder. The off load fell to 64 MW.

**Cause:** the fix of BR4 skips such a feeder, and a skipped feeder kept its last command, which was `close`.

**Fix:** a skipped feeder in the window has the command `none` while its breaker is open. It stays stranded.

**Tests:** site_test.go; repro/feeders/left_open_feeder_closes_during_shortfall.py.

**Cost (derived):** the feeder stays off, beside its replacements, until it leaves the window.

The command `open` was rejected, because it would reopen a breaker that a crew closes.
