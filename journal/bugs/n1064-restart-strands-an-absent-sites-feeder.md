# N1064: a restart of the cluster shed an absent site's load again

- **Found by** a model tester, on real processes. A site with an open feeder had failed, and the others started 50 to 100 ms apart. 5,000 kW were then off for an output of 4,000.
- **Cause:** the first rosters after such a start can unlist the failed site, list it, and unlist it again. Its witnesses took each new listing for a return that can close feeders, and stranded its off load.
- **Fix:** a returning site closes only feeders outside the window. So a new listing strands the copy only if one of its off points is outside.
- **Option:** a flag for a removal during the absence. A witness would lose it at a restart, whereas it stores the points.
- **Measured:** with 12 restarts in each run, 3 of 3 runs failed before the fix, and 0 of 6 after it.
- **Limit (derived):** if an off feeder has left the window during the absence, such a listing still strands the copy. A witness cannot tell it from a return in which the site closes that feeder and fails again.
- **Cost (derived):** one pass over a site's feeders at its return. No message or format.
- **Test:** `TestRelistingStrandsACopyOnlyIfAnOffFeederIsOutsideTheWindow`.
