# S16: over two thirds that fail at once are never counted out

**Found by** a model tester of the knowledge layer: 21 of 30 are killed with `max_excluded: 29`, and the 9 others stay disarmed.

**Cause:** a certifier that heard from under a third presumed that it was cut off, without a time limit. With that corrected, the timeouts still expired after every round's draft, so nobody was unlisted.

**Fix:** acknowledgements from a majority of the acceptors show that the certifier is not cut off. A round in which more than t time out drafts again, if its first draft changed nothing.

**Measured (simulated):** 0 of 4 seeds recovered before, and 30 of 30 after. No cost was seen.

**Tests:** `TestOverTwoThirdsThatFailAtOnceAreCountedOut`; `repro/knowledge/mass_outage_never_counted_out.py`.

## Still open

The script passes or fails with the time at which it runs. In a failing run, the survivors stay fenced, nobody is unlisted, and no write is confirmed within 30 s.
Ten runs at one time all failed. With the clocks set to eight consecutive rotations of the relays, seven runs had no confirmed write after 9 s, and so had seven with the build of 0ed3447.
A start at the Unix time 1799425812 failed with all three builds that were tried. The cause is not traced, and no fix was attempted.
