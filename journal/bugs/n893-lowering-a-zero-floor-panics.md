# N893: a coordinator panicked in a suspension

- **Found by** the campaign with feeders, in 2 of about 1,200 simulated runs, before any release. It needs no feeders.
- **Cause:** in a suspension, the kept floor is lowered twice. If the census lowered it to 0, its confirmation count was 0, and the second call sliced up to -1.
- **Fix:** lowering a floor of 0 only clears it.
- **Cost (derived):** none. Only the case that panicked has another result.
- **Test:** `kept-floor-falls-to-zero-in-a-suspension.yaml` in internal/lab/acceptance/testdata/campaign.
