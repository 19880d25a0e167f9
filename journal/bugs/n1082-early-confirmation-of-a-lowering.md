# N1082: an excluded site confirmed a lowering before the floor fell

- **Found by** the campaign: `gridpact campaign --feeders --seed 1071 --slots 400`. It needs no feeders. All figures are simulated.
- **Symptom:** "too much load is shed". A site received nothing for 3.6 s, and lowered its request meanwhile. In three traced runs, it confirmed the write while the floor still had the replaced value.
  The specification requires the fall in the slot after a confirmation, and was right: the reply was early, the fall was not late.
- **Cause:** on its return, the site states its holds for anchors whose certificates exclude it. With such a correction pending, `wasCounted` took a low bound as proof that the census had counted the site.
  But the lowering in its offer had lowered that bound, and the floor follows a lowering only an action delay later. 55b1d67d has no such lowerings.
- **Fix:** a certificate that excludes the site confirms nothing while the floor is above the bounds.
- **Measured:** 11 of 200 seeds failed with 4 controllers and 1% loss, and 12 of 100 with 7 controllers and 10% loss. None fails now. The histories of 50 runs without faults or loss are unchanged.
- **Not adopted:** waiting for the floor even if the certificate includes the site. It would also cover coordinators that use another certifier's certificate, which excludes the site.
  No run showed that failure, and the variant changed the history of 1 of those 50 runs.
- **Cost:** such a write is confirmed only once the floor has fallen, or a census has counted the site.
- **Tests:** `TestExcludedSiteConfirmsALoweringOnlyAfterTheFloorFalls`, and `excluded-site-lowers-in-stages.yaml` in `TestReducedCampaignFailuresPass`.
