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

## N917 (open)

In seed 1 of `campaign --feeders`, a site loses its disk two slots after an order, and inhibits follow. 47 s later, one of its breakers is open with the command `close`,
and its 17 MW are in no total, although docs/feeders.md calls it stranded. The reduced scenario shows that with 2 of 21 seeds. It is not traced.
`feederaudit` still allows 0 kW for a breaker that opened just before the loss of a disk, so no test shows it.

## N918 and N919

Two of 600 further runs of `campaign --feeders` failed. Neither is traced, or has a test.

| ID | Seed | Faults | Totals |
|---|---|---|---|
| N918 | 917443 | Full disks, a restart of three of four sites, and a trip | 36 MW count as shed while none is off. The earlier `feederaudit` rejects that too |
| N919 | 917361 | Two sites lose their disks every nine slots, beside inhibits | After the release they are 0 kW, while at least 49 MW are off |
