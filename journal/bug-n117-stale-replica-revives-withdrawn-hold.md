# N117: a replica that had missed a withdrawal kept the next event's load shed

- **Found by** a model tester of the holds, on real processes.
- **Symptom:** the replica returned while the rest of its group was down. The next shed, for any site, never ended, and the status showed the withdrawn hold.
- **Cause:** once a state has shown that a site has no hold, an unverified copy may be stated. It was stated with the ended hold from its disk.
- **Fix:** a replica omits a hold if a state showed none at least 8 slots after both its first slot and the site's last record, unless the site is a listed holder again. Its acknowledgements had expired by then, so it owes no confirmed write. That is argued, not modelled.
- **Wrong guess:** the first fix applied only to restarted replicas. A second model tester revived the hold with one that was cut off.
- **Not chosen:** deleting them from the copy. Two stale replicas would give them back to each other.
- **Tests:** `TestReplicaThatMissedAWithdrawalDoesNotReviveTheHold`; repro/requests/stale_replica_revives_withdrawn_hold.py and cut_replica_revives_withdrawn_hold.py.
- **Cost:** none.
