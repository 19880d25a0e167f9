# N735: a breaker that was still closing counted as off

Found by the campaign, in 1 of 2,000 simulated runs with feeders (seed 21751). A fall left 374 of 500 MW off.

**Cause (traced):** the run had breakers of up to 2 s, and the default breaker timeout of 1 s. A feeder got `close`, and `open` 123 ms later.
Its breaker closed 2 s after the `close`. It still reported open after the timeout, so it counted as off, and the fall closed another feeder.

**No fix.** Two runs give the site the same commands and reports until that closing: in one the breaker is closing slowly, and in the other the gateway has
missed the `close` ([N760](n760-missed-close-doubles-shed-load.md)). Only the breaker timeout separates them, so it must exceed the breaker's travel.
The report of the closing ends the error, and the window grows again.

The checker now counts a breaker as off until its report can have acted, if it closes later than the timeout after its `close`.
**Test:** `TestClosingAfterTheBreakerTimeoutCountsAsOff`.
