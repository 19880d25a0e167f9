# N235: a second rewind hid that a stale copy had missed the first

**Fixed since.** Stored requests are gone, and [the migration](../migration.md) ignores them. repro/upgrade/upgrade_and_two_rewinds_lose_hold.py covers what was left. The rest describes 1fb2fd03.

- **Found by:** a model developer, while fixing [N234](n234-second-rewind-keeps-copies-demoted.md).
- **Symptom:** a replica is down through a rewind by bdbd3e2, a second jump of the clocks that is at least as large, and its rewind by this release. Its ended hold of 40,000 kW then replaced one of 70,000 kW.
- **Cause:** the second distance moved the copy to the first rewind's slot or below, so it was not demoted. It was still ahead of the writes from within the first clock error after that rewind.
- **Fix:** a replica compares a copy of bdbd3e2's data format with the first rewind that it has missed before it moves it, if another rewind has followed.
  Only such a copy can have missed a rewind by bdbd3e2. The site's own copy moves as before: a site that was down has written nothing newer.
- **Wrong guess:** that a fix needs each rewind's distance in a stored format. The state has only their sum, but the flag of a migrated copy excludes nearly all runs in which that sum is complete.
- **Tests:** `TestStaleCopyThatMissedTwoRewindsReplacesNoHold`; repro/upgrade/late_rewind_after_two_rewinds.py. `TestGroupThatMissedTwoMeasuredRewindsKeepsItsHold` covers the other direction.
- **Cost:** if the cluster was upgraded while its clocks were ahead, this release made both rewinds, and the demoted copy was correct. A hold of bdbd3e2 whose replicas have all missed the upgrade and both rewinds
  then depends on its site's disk. If that is lost too, the copies and the state equal those of this bug, or of [N60](n60-late-rewind-after-upgrade.md), and an earlier release or copy ends the hold (`TestKnownIssueMigratedHoldDependsOnItsSiteAfterTwoRewinds`).
  That case was kept before. It needs a lost disk and three absent replicas, whereas the fixed one needed one absent replica.

| Option | Verdict |
|---|---|
| Demote every copy that has missed two rewinds | It would also demote confirmed writes of this release, which must outlast their site's disk |
| Keep the higher request of each source | Rejected by argument: it revives the ended hold, and every merge would need to know which copy is ambiguous |
