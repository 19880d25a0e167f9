# N814: an added site reported other complete counts than the members

- **Found by** the campaign with feeders, in 2 of 1,550 simulated runs. The fix of [FI6](fi6-slots-lack-counts.md) had caused it.
- **Cause:** near a steady slot, controllers state a slot's counts again until their total has arrived. In the first rounds of an epoch, that second total included the added site's datagrams.
  The members kept the first one, and the added site had only the second.
- **Fix:** counts are not stated again in the first four slots of an epoch.
- **Test:** `TestAddedSiteReportsTheCountsOfTheMembers`. Without the fix, 7 of its 15 seeds failed.
- **Cost:** FI6 can again leave up to three slots without counts at the start of an epoch.
