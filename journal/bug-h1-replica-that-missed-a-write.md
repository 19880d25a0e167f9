# H1: a replica that had missed a write lowered the output

- **Found by:** model testers of histories and of requests.
- **Symptom:** with a site and two of its replicas down, the output fell to a valid 0 kW below its hold. No disk was lost.
- **Cause:** one replica could state a site. "Verified" meant "listed since the last comparison", which a broken path, a missed roster or a time without certificates made untrue.
- **Fix:** [the quorum rule](hold-quorums.md). The tracking of stale replicas is deleted.
- **Tests:** `TestOneReplicaThatMissedAWriteCannotStateItsSite`, `TestConfirmedWriteOutlastsTheSiteAndAnyReplica`; `history/cut_replica_stays_verified` and `history/unreached_replica_drops_hold` in repro/. The two `requests/stale_replicas_untracked_*` scripts write while two replicas are absent. That write now gets 504, and **is still lost** when its two disks go down. The scripts accept that, and fail if it is confirmed.
- **Cost:** that of the rule.
