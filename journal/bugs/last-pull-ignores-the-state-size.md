# The last pull before the end of a lease ignored the size of the answer

- **Found by** CI, in `TestLeasesOutlastABurstOfLossAfterALongDecision`, seed 9, after other changes had redrawn it. Simulated.
- **Symptom:** after an outage of 100 ms, a site got the decision 21 µs after its lease had ended. Its output was invalid for that time.
- **Cause:** one pull is [timed for the end of the lease](../staying-armed.md). It left one round trip of typical datagrams earlier, but the answer had 138 bytes instead of 26.
- **Fix:** that pull also allows for the serialization of the preceding decision's output state on both links.
- **Test:** `TestLastAttemptAllowsForTheSerializationOfALongOutputState`.
- **Cost,** derived: the outage must end earlier by that time, which is about 2 ms at 1 Mbit/s with 120 bytes of state.

## What remains (LP1)

With seed 26, a site is still fenced, as it is at 8e107f50. Its decision would have arrived at 101 ms, just as an outage
began, and its lease ended at 215 ms. The 14 ms after the outage are less than the round trip of a pull.
That is 1 of the seeds 11 to 34, both at 8e107f50 and before the fix. With 60 outages of 100 ms that begin at 100 ms, 6 of 7 seeds
have a fence, as do 3 of 3 at 8e107f50: `TestKnownIssueOutageBeforeALongDecisionEndsALease`. A longer lease was not tried.
