# One burst of loss unlists a running site

- **Found by:** `TestLeasesOutlastABurstOfLossAfterALongDecision`, seed 8, after the fix of [OU2](ou2-rounding-invents-holds.md) had changed the lengths of some messages. Simulated.
- **Symptom:** on links that declare 0.2% loss, a site loses every datagram for 100 ms. The next roster unlists it, and it is fenced.
- **Cause:** the schedule lets the lease of such a link outlast that outage. But with an action delay of 1, a certifier unlisted the site before its timeout, and its acknowledgement and all polls lay within the outage. Before, one poll had arrived a few milliseconds after it.
- **Fix:** a draft waits for the timeout on every link whose lease allows for an outage.
- **Cost:** on links that declare over 0.1% loss, a crashed site keeps its roles for about one more slot. Derived, not measured.
