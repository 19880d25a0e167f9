# N750 and N751: an adopted fall restores load that the cluster sheds

- **Found by:** a model tester of [adoption](../output-adoption.md), on real processes. Both came with that fix.
- **Symptom:** two cut-off sites reach each other, and one adopts the other's 0 kW while the cluster sheds 70,000 kW again (N751).
  After a power cut, a site even adopted a slot before one that it had applied (N750).
- **Cause:** a peer's output had no age limit, and the stored slot is only a lower bound of the applied one.
- **Fix:** a fall needs a peer that knew it to be current in the last four slots, and after this process's start.
- **Tests:** `TestStoredOutputFallsOnlyToOneThatWasCurrentAfterTheStart`, `TestSitesAdoptAMissedRiseButNoStaleFallDuringAStall`,
  `repro/links/cut_off_site_adopts_superseded_fall.py`, `repro/disks/power_cut_adopts_older_output.py`.
- **Cost:** a site that missed a fall keeps its load shed until a stall ends, as in 55b1d67d.

## The limit

A disarmed site hears of an old fall from a disarmed peer. In one run the whole cluster has stalled since that fall. In the other, the two are
cut off, and the cluster has risen again. Their messages are the same, and only the second run must not restore load, so neither does.
For the same reason a stale rise is adopted in both, and can shed load that the cluster has restored, until the site is armed. After a power cut, its slot can precede one that the site had applied.

Not tried: adopt an old fall once over `max_excluded` sites have stated that they have nothing newer. That excludes an armed cluster elsewhere, but takes seconds.
