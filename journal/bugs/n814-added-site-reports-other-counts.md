# N814: an added site reports other counts than the members

Found by the campaign. Without any fault, it showed in 7 of 15 simulated additions, and in none on the release 55b1d67d.

**Cause:** the first rounds of an epoch summed the last slots of the previous one again, over the new members. The old members kept their first complete total, and the added site got only the second.

**Fix:** a round of a starting epoch publishes no total for a slot before the previous epoch's last one.

**Cost:** such a slot has no counts if its own round has failed.

**Test:** `TestAddedSiteReportsTheCountsOfTheMembers`.
