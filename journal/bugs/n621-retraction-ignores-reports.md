# N621: a fall after an outage shrank the window below the output

Found by the fault campaign, seed 110004936. A rise to 321 MW was decided just before a restart of all sites. The fall to 214 MW left 171 MW selected.

**Cause:** such a fall retracts the unconfirmed openings by their estimates. It ignored a fresh certificate, in which exports had been skipped.
No breaker had opened in that run, but one that had would have closed on the same estimate.

**Fix:** with a fresh certificate, the reported load must cover the output even if the retracted feeders have 150% of their nominal load. With or without
one, a site closes no breaker after a retraction until a certificate shows that the output is covered.

The checker was wrong too: it counted 0 kW for the pending feeders of sites that the outage had disarmed, and so still rejected a window with 250 MW.

**Tests:** `TestRetractionLeavesReportedLoadThatCoversTheOutput`, `TestRetractionClosesNoBreakerUntilACertificateCoversTheOutput`.

**Cost (derived):** with a fresh certificate, up to a third of an ended rise opens, until trimming closes it.

Requiring a certificate was rejected: an outage often ends without one, and all of an ended rise would open.
