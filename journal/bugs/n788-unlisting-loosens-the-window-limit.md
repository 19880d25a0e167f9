# N788: just after an unlisting, the window can grow past its limit

Found by the fault campaign with feeders in every run, seed 60504. A site entered maintenance, and a rotation step two slots later added two feeders beyond the limit.

**Cause:** the limit subtracts the last reported skipped load from the nominal load of the listed sites. Until the next fresh certificate,
the first still includes the unlisted site, and the second does not.

**Fix:** the allocation gets the rosters of the previous decision and of the certificate. The skipped load falls by the window's nominal load
at each site that has been unlisted since it was reported.

**Option:** subtracting the load of all unlisted sites would stop orders for as long as one is down.

**Cost (derived):** until the next fresh certificate, the limit can be too low by the part of that site's load that was not skipped. No format changes.

**Fault of the first fix:** the sites size their retries by the same field. After a clock step that unlisted four of seven sites, they retried a whole priority at once:
105 MW were off for 60, in 3 of 13 runs of `rise_after_clock_step_opens_every_feeder`. A site now takes the higher of that field and its last certificate's,
and at least the whole priority until a certificate follows its own return. That also covers a certificate that was taken while the sites were unlisted.

**Tests:** `TestSkippedLoadOfAnUnlistedSiteDoesNotLoosenTheLimit`, `TestSkippedLoadThatOmitsUnlistedSitesMakesNoRetryDue`.
