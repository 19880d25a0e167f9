# N788: just after an unlisting, the window can grow past its limit

Found by the fault campaign with feeders in every run, seed 60504. A site entered maintenance, and a rotation step two slots later added two feeders beyond the limit.

**Cause:** the limit subtracts the last reported skipped load from the nominal load of the listed sites. Until the next fresh certificate,
the first still includes the unlisted site, and the second does not.

**Open.** The excess is at most that site's skipped load. Subtracting the load of all unlisted sites would stop orders for as long as one is down.
A fix needs the roster of the previous decision as an input of the allocation; it has not been tried.

**Test:** `TestKnownIssueSkippedLoadOfAnUnlistedSiteLoosensTheLimit`.
