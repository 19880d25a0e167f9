# N127: maintenance during the download of a change prevented every fall

- **Found by** a model tester of `resume` and `rewind`.
- **Symptom:** six of 16 sites entered maintenance before anyone had the new zones. The change came into force, and 50,000 kW stayed shed after their request had expired.
- **Cause:** the limit of N80 needs the pending configuration, and the check at the end of the preparation covered only `max_excluded`.
- **Fix:** that check, which also runs at the submission, refuses a change in which maintenance takes the read quorum of a further site.
- **Also:** the script of N80 had its hold at a site whose group keeps its quorum. It now uses site 2.
- **Tests:** `TestMaintenanceDuringTheDownloadAbandonsAChangeOfTheReplicaGroups`; repro/maintenance/maintenance_during_download.py.
- **Cost:** such a change must be repeated after the maintenance.
