# N105: a rise that nobody applied is shed after all sites have restarted (open)

- **Found by:** the fault campaign with permanent kills, seed 58000356.
- **Symptom:** a rise to 999,447 kW was decided while the cluster was disarmed. It was applied 10 s later, long after its proposal, and stayed for the minimum hold. The scenario fails with 13 of 31 seeds.
- **Cause:** the cost that [N34](bug-n34-ended-request-sheds-after-power-cut.md) names. A site lost its output in a power cut, so it can have applied the rise. All others then restarted, so none can show that it ran during the rise.
  A build in which a restarted site's older output counts as known passes all 31 seeds.
- **Rejected:** that build. It restores load without a release if only sites that were down during a rise still know their output.
- **Not attempted:** storing, at a clean stop, the last slot through which the site was listed and had applied nothing.
- **Test:** `campaign-58000356.yaml` in testdata/known.
