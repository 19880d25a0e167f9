# N856: with polls slower than the breaker timeout, a repeated order was shed twice

- **Found by** a model tester of the fix for BR4, on real processes. 16 MW stayed off for an order of 8 MW; the release 55b1d67d shed 8 MW.
- **Cause:** a feeder counted as left open a breaker timeout after the release, although no client had read its `close`. The next order withdrew that command, and replaced the feeder.
- **Fix:** if the last command that was read is `open`, the breaker timeout starts when the `close` is read, or after 10 s.
- **Cost:** behind a gateway that reads no commands, an order within 10 s and a breaker timeout of a release selects the open feeder again.
- **Tests:** `TestFeederIsLeftOpenOnlyOnceItsCloseIsReadOrOverdue`; repro/feeders/slow_poll_sheds_repeated_order_twice.py.
