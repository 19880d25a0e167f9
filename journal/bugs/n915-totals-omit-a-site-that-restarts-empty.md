# N915: the totals omit a site that loses its disk in an outage

- **Found by** the fault campaign, seed 916208, once `feederaudit` no longer allowed 0 kW after a lost disk. All runs are simulated.
- **Symptom:** a site with open feeders restarts with an empty disk while four others crash with torn writes. The first totals afterwards
  have 95 MW and no unknown site, although at least 116 MW are off and no breaker has moved. 6 of 30 seeds show it, and 0 of 4 with a kept disk.
- **Cause:** the site was still listed, and reported 0 kW for its first decision, before any witness's copy or any position had arrived. By reading, that report could also replace the copies.
- **Fix:** while a feeder has neither a stored state nor a position, and a witness has not answered, the report is unknown. After the request's timeout, the site counts as an unknown one instead,
  so that a silent witness cannot stop the corrections. It sends no such report to its witnesses.
- **Cost,** derived: after the loss of a disk, certificates are not fresh for a round trip, or for two requests' time if a witness is silent.
- **Tests:** `TestSiteWithAnEmptyDiskStatesNoLoadBeforeItsWitnessesAnswer`; testdata/campaign/totals-omit-a-site-that-restarts-empty.yaml, which failed with 7 of 31 seeds, and now with none.
  It has 170 slots instead of 150: the shorter run ended before the recovery from its faults, with each of 30 seeds, and also without this fix.

## N970: a witness reported an outdated copy of 0 kW

- **Found by** the fault campaign, seed 1200145. Simulated: the totals had 295 MW and no unknown site, while 471 MW were off.
- **Cause:** a feeder entered and left the window while a witness got no decision, and its site was then paused. The witness awaited its peers after missed slots only if its copy had off load.
- **Fix:** it awaits them whatever the copy has, and again when a site is unlisted that has not confirmed the copy.
- **Cost,** derived: one more exchange for each copy after such a gap, and an unknown report until the other witnesses have answered, for at most 10 slots after the action delay.
- **Tests:** `TestWitnessThatHasMissedSlotsAwaitsItsPeersBeforeItStatesNoLoad`; testdata/campaign/witness-misses-an-opening.yaml.

## N917, N918 and N919: openings that a restarted site attributed wrongly

Found by `campaign --feeders`, with the seeds 1, 917443 and 917361. All runs are simulated.

| ID | Symptom | Cause | Fix | Failing seeds of 21, before and after |
|---|---|---|---|---|
| N917 | After the loss of a disk, 17 MW were off and in no total | The breaker was still moving at the start. Its first position, closed, cleared `hasLostCommand`, so the opening passed for a trip | An opening within the breaker timeout after the first planned slot is stranded until the breaker closes | 2, 0 |
| N918 | 36 MW that protection had opened counted as shed | `mayOpenLate` had no time limit. A trip 3 s after a restart confirmed the earlier process's command, and a retry selected the feeder | After that timeout, such a feeder is left open: it is stranded, and skipped | 1, 0 |
| N919 | After a release, the totals had 0 kW while 49 MW were off | `commandClose` keeps a lost command only with `isOpenAtWitness`. A copy's unnamed load set that only if the copy preceded the position | It is set in either order | 4, 0 |

- **N971** (seed 971038) is a duplicate of N919: testdata/campaign/close-hides-a-feeder-after-a-disk-loss.yaml.
- **Wrong guess:** `commandClose` was suspected for N917. The flag was clear before any command.
- **Not chosen:** keeping every open breaker stranded after a lost disk and a `close`. A breaker that is normally open would then block the removal of its point.
- **Cost,** derived: a trip within that timeout after a lost disk is stranded until it closes. So is a tripped feeder of a site whose witness has unexplained load,
  now in either order. A breaker that exceeds the timeout after a restart is replaced for the rest of the event.
- **Tests:** those with these IDs in allocation/witnessed_test.go; in testdata/campaign, breaker-opens-after-a-disk-loss.yaml, trip-after-an-unconfirmed-opening.yaml and
  position-precedes-the-witness-copy.yaml. `feederaudit` no longer allows 0 kW for an opening around the loss of a disk.

## N993: an old disk had an open feeder as idle

- **Found by** `campaign --feeders`, seed 917208, once `feederaudit` had lost that allowance. Simulated: the totals had 763 MW while at least 810 MW were off, also without the fixes above.
- **Cause:** only a feeder without a stored entry could explain a witness's load. An undetected rollback of the disk restored an entry with `IsIdle`.
- **Fix:** an idle feeder that has not reported closed can explain it too, if the copy has more load than the stored feeders.
- **Cost,** derived: if a site crashes while one of its feeders is being selected, another that had tripped earlier can be stranded until it closes.
- **Tests:** `TestFeederThatAnOldDiskHasAsIdleCanExplainAWitnessesLoad`; testdata/campaign/old-disk-has-an-open-feeder-as-idle.yaml.
