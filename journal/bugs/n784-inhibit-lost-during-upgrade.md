# N784: a disk replacement during the upgrade ended an inhibit

Found by a model tester of the operator's tools, on real processes. A site was off during the upgrade from 55b1d67d, and returned with a new disk. Its inhibited feeder opened.

**Cause:** that release has no stamps, and a witness's missing stamp meant "no inhibits".

**Fix:** a witness that converts its directory stores a stamp for unknown inhibits. A site with its own directory replaces it. One with a new or copied directory inhibits itself.

**Tests:** `TestSiteFromBeforeTheUpgradeNeedsItsDiskOrAnOperator`; repro/upgrade/inhibit_lost_with_disk_during_upgrade.py.

**Cost (derived):** such a site needs `inhibit off --confirm-lost` even if it had no inhibit.

A backup from before the upgrade that the site does not recognize as a copy equals its own directory.
