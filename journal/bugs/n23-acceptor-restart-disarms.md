# N23: a restart of the acceptors disarms a cluster with added sites

**Found by** a model tester of the [fix of S3](s3-added-sites-stop-cluster.md). More added sites than `max_excluded` do not run, and 5 of 7 controllers restart. All stay disarmed.

**Cause:** a restarted coordinator lacked the predecessor's roster, and proposed an initial one at once. That dropped the record of who had never been listed, although two controllers held it.

**Fix:** a roster's ID states whether it records a transition. A coordinator keeps such an ID for 8 decisions, during which controllers pull the list from a holder.

**Not chosen:** waiting for every unknown roster, which would add 2 s to each full restart. Storing the list also covers a full restart, and [followed](n42-restart-forgets-added-sites.md).

**Cost:** while a site is joining or leaving, each value is about 7 bytes longer.

**Tests:** `TestAddedSitesThatNeverRanDoNotCountTowardMaxExcluded`; `repro/configuration/acceptor_restart_disarms_with_added_sites.py`.
