# N776: a rise that a cut-off site adopts is in no figure (open)

- **Found by** a model tester of the core, on real processes.
- **Symptom:** X is cut off at 0 kW, and Y during a later order. They reach each other, so X adopts the order. After the release, `stranded_kw` has only Y's share.
- **Cause:** the balance has each site's share at its last contact.
- **Two runs look the same** to the cluster: this one, and one in which X and Y crash at those times. So no exact figure exists.
- **Option, not taken yet:** extend the range of each absent site by the last shares of all that left later. Any two crashes around a rise would then report load as stranded that is not.
- **Sibling,** also at 55b1d67d: a returning site shows the output before any mark includes it. If it fails in that half second, its last share stays that of its earlier absence.
  Its request to be listed shows that it ran, so that case could be told apart. That is not tried.
- **Tests:** adopted_rise_hides_stranded_load.py and returning_site_adopts_rise_and_fails.py in repro/reports, both expected failures.
