# N1081: a breaker that opened just after a restart was in no total

- **Found by** `gridpact campaign --feeders`, seed 9100090, in 1 of 400 runs (simulated). The totals had 544 MW, while at least 577 MW were off.
- **Trigger:** a site is killed after a command to open, and restarts within the breaker's travel time, with a directory that lacks the record of that command.
- **Cause:** the first position was closed, which ended the doubt about the record. The opening then counted as a trip. The fix of [N917](n915-totals-omit-a-site-that-restarts-empty.md) covered only a directory that is known to be lost.
- **Fix:** a breaker that opens within a breaker timeout of any start, before a command, is treated like one that was open at the start: in an event, it is stranded.
- **Cost (derived):** a real trip in that time is stranded too, until its breaker closes or the event ends.
- **Test:** the scenario `breaker-opens-after-a-lost-record`.
