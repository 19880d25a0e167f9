# N814: an added site reported other complete counts than the members

- **Found by** the campaign with feeders. Without any fault, it showed in 7 of 15 simulated additions, and in none at 55b1d67d. The fix of [FI6](fi6-slots-lack-counts.md) had caused it.
- **Cause:** near a steady slot, controllers state a slot's counts again until their total has arrived. In the first rounds of an epoch, that second total included the added site's datagrams.
  The members kept the first one, and the added site had only the second.
- **Fix:** counts are not stated again in the first four slots of an epoch.
- **Not kept:** a second fix that dropped the totals of those slots at the certifier. It passed the same seeds, but would also drop the slots of a stride.
- **Tests:** `TestAddedSiteReportsTheCountsOfTheMembers`, and the scenario `second-total-before-an-epoch`.
- **Cost:** FI6 can again leave up to three slots without counts at the start of an epoch.
