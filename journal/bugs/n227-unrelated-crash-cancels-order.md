# N227: the crash of an unrelated site cancelled an order

- **Found by:** a model tester of the fix of [N186](n186-ended-hold-cancels-order.md).
- **Symptom:** that of N186, if any site crashed just before the order.
- **Cause:** a census that lacked a site ended the order's wait, although a fall waits only briefly for a site that is timing out.
- **Fix:** the order waits for such a site too.
- **Test:** `TestOrderLowersTheOutputWhileAnotherSiteTimesOut`.
- **Cost:** if that site itself has the hold, and ends it before its next census, the hold counts as ended before the order.
