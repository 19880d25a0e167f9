# H1: a replica that had missed a write lowered the output

- **Found by:** model testers of histories and of requests.
- **Symptom:** with a site and two of its replicas down, the output fell to a valid 0 kW below its hold. No disk was lost.
- **Cause:** one replica could state a site. "Verified" meant "listed since the last comparison", which a broken path, a missed roster or a time without certificates made untrue.
- **Fix:** [the quorum rule](../hold-quorums.md). The tracking of stale replicas is deleted.
- **Tests:** `TestOneReplicaThatMissedAWriteCannotStateItsSite`, `TestConfirmedWriteOutlastsTheSiteAndAnyReplica`; `history/cut_replica_stays_verified` and `history/unreached_replica_drops_hold` in repro/.
- **Cost:** that of the rule.

## An unconfirmed write

- **Symptom:** a write with two replicas absent gets 504. It was lost when its site and the third replica went down and the two returned, although bdbd3e2 had kept it in some cases.
- **Cause:** two replicas are a read quorum only for writes that have reached a write quorum.
- **Fix:** the site [registers such a write](../holders.md) in the output state, and a replica with an older record does not state the site.
- **Tests:** `TestUnconfirmedHoldOutlastsTheMembersThatHaveIt` and the five that follow it. `TestOutputStaysWithinTheReferenceBounds` now protects every write that has been a standing setpoint, while no disk is lost.
  The two `requests/stale_replicas_untracked_*` scripts had passed on any 504, and now check the output again.
- **Cost and limits:** those of the holders.

## A registered write whose site loses its disk

- **Symptom:** the site verified its empty record with the replicas that had missed the write, and published a version that ended it, even on an absent replica that had it.
- **Fix:** until one of its sources writes, such a site publishes nothing, and states its record as stale. It counts with the write's bound, as it did while it was absent.
  Its copy is not stored as intact meanwhile. At first it was, and the next restart lost the hold, which we had wrongly listed as impossible to tell from a write that was never synced.
- **Tests:** `TestUnconfirmedHoldOutlastsTheDiskOfItsSite`, `TestUnconfirmedHoldOutlastsARestartAfterTheLossOfItsDisk`.
- **Cost:** if the source had withdrawn that hold, also without a confirmation, the load stays shed until a write, a `block` or a `release`. `TestUnstoredWithdrawalLeavesNoTraceAfterADiskLoss` shows that the two runs look alike.

## What is left

No client has had a confirmation of any of these writes.

| Case | The run that looks the same |
|---|---|
| The site fails before the write is registered | No write (`TestUnregisteredHoldLeavesNoTrace`) |
| Only the site has it, and the state omits the writes | No write (`TestOmittedWriteLeavesNoTraceOnTheOtherReplicas`) |
| The site loses its disk, and another source writes | The lost hold was that source's, so the write must end it. The state names no source, and no running member has the hold |

Registering every write until it is stored was built, and undone. It closed the 2 s behind a broken path, though not a loss of the offers. But any three writers then lose their [bounds](n104-unstored-hold-prevents-fall.md), and any nine make the state omit them.
It kept too much load shed in 1 of 300 simulated campaign runs, against none without it, and the median state of 25 noisy relays grew from 6 to 9 bytes.
