# S10: acting takes over 10 s while fast sites are cut off

**Found by** a simulated scenario of 990 mostly cellular sites. It was thought to be congestion. A trace showed short queues, and no mark for as long as 27 sites stayed cut off.

**Cause:** those sites were relays, so their subtrees timed out with them, and that exceeded `max_excluded`. A draft then unlists only the controllers that its round has polled.
But each round inherited the timeouts from the one before, and so polled none of them. The relays stayed listed, and kept their subtrees.

**Fix:** such a draft also unlists each silent relay whose parent has reported.

**Cost:** under congestion, a relay that is only late can be unlisted.

**Tests:** `TestRelaysAreUnlistedIfTheirSubtreesExceedMaxExcluded`. `TestChangesActWhileFastSitesAreCutOff` runs the scenario, which reached the deadlock on only 2 of 6 seeds.
