# N787: after a lost disk, an open feeder was in no figure

Found by a model tester of the feeders, on real processes. The breaker failed to close, or had no position contacts. 8 MW were off, and `stranded_kw` was 0.

**Cause:** the site counted such a feeder only while it reported open, and only until its command to close.

**Fix:** the witnesses [name the feeders that were off](br9-site-forgets-open-feeders.md), also after the event. Those count until they report closed.

**Tests:** `TestBreakerThatFailsToCloseAfterTheLossOfItsDiskStaysStranded`; repro/feeders/lost_disk_hides_open_feeder.py.

**Cost:** none besides that of BR9.

An open feeder that no witness names is still stranded only until its `close`, because it equals one that protection has opened.
