# N854: a `close` removed a feeder with an unacknowledged `open` from all figures

- **Found by** a model tester of the fix for N849, on real processes. The breaker failed to close: 8 MW were off, and none stranded.
- **Cause:** N849 used the mark for a lost disk, which a command to close ends. An unread `open` that a `close` replaced left no mark at all.
- **Fix:** after either end of an unread `open`, a next position that is open counts as its result, with the latched load.
  A feeder that explains a witness's load (N848) stays stranded through a `close` too.
- **Cost:** a trip that is the first report after an unread `open` counts as its result.
- **Tests:** `TestOpenThatEndsUnreadStrandsAFeederWhoseNextPositionIsOpen`, `TestFeederThatExplainsAWitnessesLoadStaysStrandedAfterACommandToClose`, and
  `TestWithdrawnFeederIsStrandedIfItsNextPositionIsOpen`, which now expects the measured load instead of the nominal one;
  in repro/feeders, release_hides_unacknowledged_open.py and short_order_hides_unacknowledged_open.py.
