# Two merged censuses lowered the floor below a confirmed hold

- **Found by:** reading, while [the holders](../holders.md) were designed. A lockstep test then showed it; no real process has.
- **Symptom:** a site's offers were lost, and its write was confirmed while a fall was pending and no certificate came. The site crashed, and the output fell below its hold.
- **Cause:** the site confirmed once every census from before its write was too old to be the newest evidence. But such a census still states the sites that a newer one lacks.
- **Fix:** that rule now also needs a certificate that has the site's statement from after the write. A coordinator may have missed that certificate, so it merges only the censuses of consecutive slots.
- **Rejected:** waiting until the earlier censuses cannot be merged. That takes 34 slots.
- **Test:** `TestCensusFromBeforeAConfirmedWriteDoesNotStateItsSite`.
- **Cost:** while the cluster is disarmed and the floor is above the setpoint, a site whose offers are lost confirms no hold for 34 slots.
  With a crash in every slot, the three clusters of [falls](../falls.md#falls-during-restarts) took the same number of slots as before, on each of 8 simulated seeds.
