# N105: a rise that nobody applied is shed after all sites have restarted (partly fixed)

- **Found by:** the fault campaign with permanent kills, seed 58000356.
- **Symptom:** a rise to 999,447 kW was decided while the cluster was disarmed. It was applied 10 s later, long after its proposal, and stayed for the minimum hold. The scenario fails with 13 of 31 seeds.
- **Cause:** the cost that [N34](n34-ended-request-sheds-after-power-cut.md) names. A site lost its output in a power cut, so it can have applied the rise. All others then restarted, so none can show that it ran during the rise.
  A build in which a restarted site's older output counts as known passes all 31 seeds.
- **Rejected:** that build. It restores load without a release if only sites that were down during a rise still know their output.
- **Fix:** a restarted site's output counts as known if the site was running whenever the rise could be applied. Either its earlier process ran beyond the last slot in which the rise
  could be marked, or its new one has acknowledged slots since before the rise. All 31 seeds pass (simulated).
  The output journal already has what that takes: the slot of the last armed entry, plus the time from there to the stop or the last heartbeat. A restart or a step of the clock ends that time.
- **Failed attempt:** counting any stop from the rise's first slot on. The known scenario then passes, and so do campaign seeds 82000187 and 81000166, which have the same cause.
  But the others can apply the rise after that stop: `site-stops-during-a-rise-before-a-power-cut.yaml` then restores load without a release with 17 of 20 seeds, against none (simulated).
- **Wrong guess:** the first build changed no result, because the simulator did not journal a clean stop as a controller does. It now journals stops and clock steps. With only that change, 13 seeds still fail.
- **Encoding:** the state kept the age of the last mark's slot only up to 34 slots, which would have covered restarts of 8 s. It now keeps 6 days. Earlier states decode as before.
- **Tests:** `TestDowntimeOverlapsARiseUntilItsLastMark`, `TestLastRunningSlotCoversOnlyTheProcessThatAppliedTheOutput`; `unapplied-rise-after-restarts.yaml` in testdata/campaign.
- **Cost:** by the encoding, up to 2 bytes in a value that has been withheld for over 34 slots. Drift, or a step of under 1 s, which the journal does not record, can overstate how long a site ran.
- **After a kill,** the time used to end at the last heartbeat, up to 30 s early. It now ends at the last decision in the history.
- **Left:** if every site stops before that slot, the rise is still shed (`unapplied-rise-just-before-restarts.yaml` in testdata/known). Only the newest journal file is searched.
  Two runs leave the same disks. In one, the site that lost power had formed a certificate after the others stopped, and had applied the rise. In the other, it had not. Dropping the rise would restore its load without the policy in the first.
- **Seed 85000500** is that case without an earlier outage: under an action delay of 8, every member loses power between a rise and its due slot, and so loses its output.
  A build that states nothing for a lost output passes it, but restores load without a release in 1 of 100 seeds of `power-cut-during-a-rise.yaml`, against none, and fails three unit tests.
