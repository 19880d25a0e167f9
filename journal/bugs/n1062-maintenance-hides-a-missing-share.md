# N1062: maintenance just before a rise hid the site's missing share

- **Found by** a model tester of the reports, on real processes, without a fault. The fleet view had 50 MW as shed, with 40 MW off.
- **Cause:** a site is fenced from its request for an absence, but takes part in the marks until a roster unlists it. Three marks with the new output counted as proof that it had applied that.
- **Fix:** for a site in maintenance or shut down, the search for the last contact looks back further by `AbsenceRequestSlots`, which allows for a lost request.
- **Not chosen:** that lookback for every site would widen the range after each crash.
- **Cost (derived):** a site that leaves within 2 s of a change has a range instead of an exact share.
- **Limit (by reading):** the history does not store the kind of an absence, so the newest roster gives it. A request that takes longer than that lookback is not covered.
- **Test:** `TestSiteThatRequestsAnAbsenceCanLackARiseThatItHasMarked`.
