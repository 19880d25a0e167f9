# N627: a starved site commanded `close` during an event

Seen once by a model tester on a starved host. No record of that run is left, so its cause is not established.

**Found by reading:** a site that misses every slot that unlists it does not know that it has returned. It closed its feeders outside the
window at once, although its witness had counted them as off, and their replacements had yet to open.

**Fix:** after a gap in its decisions in which the window has changed, a site closes nothing until a certificate covers the output.

**Test:** `TestSiteThatMissesItsUnlistingClosesNoBreakerUntilACertificateCoversTheOutput`.

**Cost (derived):** such a site closes about two slots later.

Four real clusters of 7 sites, two with rotation, were paused at random for 20 ms to 3 s, for 150 s each. The off load never fell below the order, even before this fix.
A feeder that others have replaced keeps its earlier `close` inside the window, which is intended, and can be what was seen.

repro/feeders/starved_site_closes_breaker.py adds the starvation: seven sites share one core with 12 busy loops, and sites with open feeders are paused. In two runs of 60 s, with 66 pauses,
the off load never fell below the order. The script accepts either result while the report is unexplained.
