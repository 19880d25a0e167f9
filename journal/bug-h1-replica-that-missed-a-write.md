# H1: a replica that had missed a write lowered the output

- **Found by:** model testers of histories and of requests.
- **Symptom:** with a site and two of its replicas down, the output fell to a valid 0 kW below its hold. No disk was lost.
- **Cause:** one replica could state a site. "Verified" meant "listed since the last comparison", which a broken path, a missed roster or a time without certificates made untrue.
- **Fix:** [the quorum rule](hold-quorums.md). The tracking of stale replicas is deleted.
- **Tests:** `TestOneReplicaThatMissedAWriteCannotStateItsSite`, `TestConfirmedWriteOutlastsTheSiteAndAnyReplica`; `history/cut_replica_stays_verified` and `history/unreached_replica_drops_hold` in repro/.
- **Cost:** that of the rule.

## An unconfirmed write

- **Symptom:** a write with two replicas absent gets 504. It was lost when its site and the third replica went down and the two returned, although bdbd3e2 had kept it in some cases.
- **Cause:** two replicas are a read quorum only for writes that have reached a write quorum.
- **Fix:** the site [registers such a write](holders.md) in the output state, and a replica with an older record does not state the site.
- **Tests:** `TestUnconfirmedHoldOutlastsTheMembersThatHaveIt` and the five that follow it. `TestOutputStaysWithinTheReferenceBounds` now protects every write that has been a standing setpoint, while no disk is lost.
  The two `requests/stale_replicas_untracked_*` scripts had passed on any 504, and now check the output again.
- **Cost and limits:** those of the holders.
