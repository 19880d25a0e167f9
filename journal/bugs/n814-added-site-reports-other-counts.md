# N814: an added site reports other counts than the members

Found by the campaign. Without any fault, it shows in 7 of 15 simulated additions, and in none on the release 55b1d67d.

**Cause (from a trace):** the last slots before the site's epoch are summed twice. The members keep the first complete total. The added site gets only the
second, which is larger, presumably by its own datagrams from before its membership.

**Open; no fix was tried.**

**Test:** `TestKnownIssueAddedSiteReportsOtherCounts`.
