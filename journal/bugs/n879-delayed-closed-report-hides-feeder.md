# N879: a delayed `closed` report hid a feeder that a command had opened

- **Found by** a model tester of the feeders, on real processes. 16 MW were off, with 8 MW shed and none stranded.
- **Cause:** a link's outage queued a cyclic `closed` and the `open` position. An inhibit or a withdrawal ended the command meanwhile, so the first
  report ended the site's record, and the second looked like a trip.
- **Fix:** if a closed position ends a command that was sent and never confirmed, an open position within 3 s counts as its result.
- **Option:** keeping the record until the next event would strand each later trip of a breaker that has failed to open.
- **Limit:** reports have no time stamps. A gap of over 3 s between the two gives the same reports as a failed breaker and a later trip. So does a restart within that time.
- **Cost (derived):** a trip in those 3 s is stranded.
- **Test:** `TestOpenPositionBehindADelayedClosedOneIsStranded`.
