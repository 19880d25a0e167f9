# D2: empty disks started a second cluster

- **Found by** a model tester of configuration changes.
- **Symptom:** three original sites of a grown cluster were valid at 0 kW beside six at 50,000 kW. After t was raised, four cut-off sites did the same to the history.
- **Cause:** the evidence for a first start came from the cluster file: its members, and its t.
- **Fix:** from epoch 2 on, members take turns to announce the cluster to each absent one, once per second. A first start without tokens needs a majority of the controllers, waits 3 s for announcements, and reads again. For one with tokens, see [N7](bug-n7-first-start-ignores-running-sites.md).
- **Tests:** `TestOriginalSitesOfAGrownClusterStartNoSecondCluster`, `TestEmptyDisksStartNoSecondClusterAfterMaxFaultsHasRisen`; repro/changes/*_second_cluster.py.
- **Cost:** without tokens, 501 of 1,000 controllers must run instead of 91, and real processes were valid after 4.3 s instead of 0.7 with 3 controllers, and 6.3 s instead of 2.0 with 100 (one run each).

Impossible: if most of the first sites of a grown cluster are empty and cut off from all others, they see exactly what they saw at their first start. Only a used token or a newer cluster file tells them.
`TestKnownIssueEmptyCutOffFirstSitesStartASecondCluster` shows the impossible case: four empty sites of the first five hear nobody else. In a new cluster of five with one site down, the same four must start.
