# N117: a replica that had missed a withdrawal kept the next event's load shed

- **Found by** a model tester of the holds, on real processes.
- **Symptom:** the replica returned while the rest of its group was down. The next shed, for any site, never ended, and the status showed the withdrawn hold.
- **Cause:** once a state has shown that a site has no hold, an unverified copy may be stated. It was stated with the ended hold from its disk.
- **Fix:** such a copy omits the holds that began before its process did, unless the site has sent it a record or is a listed holder again. For confirmed writes it then equals an empty disk, which `spec/quorums.pml` covers.
- **Not chosen:** deleting them from the copy. Two stale replicas would give them back to each other.
- **Tests:** `TestReplicaThatMissedAWithdrawalDoesNotReviveTheHold`; repro/requests/stale_replica_revives_withdrawn_hold.py.
- **Cost:** none.
