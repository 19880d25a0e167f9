# N60: a late `rewind apply` after an upgrade replaced a hold

**Fixed since.** Stored requests are gone, and [the migration](../migration.md) ignores them. repro/upgrade/late_rewind_revives_released_hold.py covers what was left. The rest describes 1fb2fd03.

- **Found by** a model tester of the operator's tools.
- **Symptom:** bdbd3e2 rewound the cluster while a replica was down, and this release rewound that replica later. An ended hold of 40,000 kW replaced a confirmed one of 70,000 kW, and no release ended it.
- **Cause:** records move by the distance in the output state, which bdbd3e2 did not store. The replica's version stayed 8 hours ahead, and won every merge.
- **Fix:** `rewind apply` writes its first slot into each record. The first timely state from then on moves the record. A version or first slot that is still over a minute after that slot is lowered by 34 years. Such a copy loses to every correct one, and keeps its order among its like.
- **Rejected:** comparing with the current slot needs no stored field, and passed the script. But it misses a replica that returns after the wrong time has come. It also lowers versions that H7 left ahead in every copy, to which an absent replica's could then be superior. Deleting the record would lose holds if no copy is correct.
- **Tests:** `TestRecordThatMissedARewindOfAnEarlierReleaseReplacesNoHold`, `TestHoldThatIsAheadInEveryCopyLastsUntilARelease`, `TestRequestRecordsKeepTheFirstRewindThatTheyHaveMissed`; repro/upgrade/late_rewind_after_upgrade.py.
- **Cost:** one more synced write per rewind.

## If no copy is correct

- **Symptom:** any release that the state had ended the hold, and a timed one lasted longer by the clock's error. By the code, a copy from before the clocks ran ahead also replaced it.
- **Fix:** once a copy is verified, its lowered slots move to the rewind's slot, which the key file has. bdbd3e2 did the same. Until then, a lowered version wins over one from before that slot.
- **Rejected,** by argument: moving them at once. The copies would lose their order, and the highest value would win instead of the newest.
- **Tests:** `TestUnrewoundHoldEndsOnlyByAReleaseAfterTheRewind`, `TestLifetimeOfAnUnrewoundHoldCountsFromTheRewind`.
- **Left:** a hold that a release or its lifetime ended under the wrong clock, while its site was down, counts again (`TestKnownIssueUnrewoundHoldOutlastsAMissedRelease`).
  Take two runs in which the group stops at the same time. In one the release precedes the hold. In the other it follows, and the cluster runs that much longer. The state has only the release's age, so both leave the same state and records. The load stays shed in both.
