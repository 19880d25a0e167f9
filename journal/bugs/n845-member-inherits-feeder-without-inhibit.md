# N845: an inhibited feeder opened after it had moved from a removed site to a member without feeders

- **Found by** a model tester of the fix for N734, on real processes.
- **Cause:** the member inhibited itself only if it saw a table with the rows of an already removed site, and only if it had started without a first-start token.
  One change that did both, a member that was down, and an acceptor each missed that.
- **Fix:** a site without feeders compares each configuration with the previous one that it has seen. If a site with rows there is now removed, its inhibits become unknown.
  A crash can precede the write of that mark, so a site that starts without its own stamp repeats the comparison for its stored epochs.
- **Option:** inhibiting every site that gets its first feeders after any removal would also inhibit a whole cluster that gets its first table.
- **Cost:** such a member needs `gridpact inhibit off --confirm-lost`, as docs/feeders.md says.
- **Test:** repro/feeders/moved_feeder_loses_inhibit.py, whose options have the other two cases, and crash_after_move_loses_inhibit.py.

## A member that has, or has had, feeders of its own

- **Found by** a model review of the first fix. The mark only made the member require a stamp, and such a member has one, or has compared its inhibits already.
- **Fix:** the comparison no longer uses the stamps. It inhibits the member directly, and stores the epoch with that inhibit. Each start compares the later stored epochs.
  It now covers a member that keeps its own feeders and gets a new one, and `config apply` warns of it. That replaces both parts of the first fix.
- **Option:** inhibiting at any new feeder after any removal would stop a site years later, for an unrelated change.
- **Cost:** a feeder that is really new in that change needs the confirmation too. A member that replaces its disk with a cluster file from before that change needs it again.
- **Test:** `TestMemberThatTakesOverFeedersOfARemovedSiteIsInhibited`.

## N931 to N933: needless inhibits; N935: a missing one

A model tester of the second fix found these on real processes. The first three left ordered load on, or opened a feeder of a later priority.

| ID | Trigger | Cause | Fix |
|---|---|---|---|
| N931 | A site skips a new feeder and a later, unrelated removal | It compared the first epoch with the last | Across a gap, only a name of the removed rows counts. The comparison is repeated when catch-up fills the gap |
| N932 | The first table after a removal renames feeders, or omits a site | Any other name or point, and any loss of all rows, counted | A feeder with a known name or point is not new, unless it has a name of the removed rows, or the count rises. The warning has the number of sites |
| N933 | A restart follows a new disk | Only the restart compared the epochs that catch-up had fetched | Undone for N1102 |
| N935 | A member without feeders gets a new disk after the removal, and then the feeder. Its inhibited breaker opened | The same, and such a member has no stamp | It compares the earlier epochs as they arrive, as far as they are within the retention |

**Option:** inhibiting across a gap until it is filled. An epoch beyond the retention never arrives.

**Limit:** a moved feeder that gets a new name and the point of another feeder equals a renamed one. A feeder that is really added by the first table after a removal still inhibits its site.

**Tests:** `TestOnlyANewFeederCanBeThatOfARemovedSite`, repro/feeders/spare_member_with_new_disk_loses_inhibit.py.

## N1001, N1002: a site judged skipped epochs before it had fetched them

- **Found by** a model tester of the fix for N931, on real processes. A needless inhibit opened a feeder of a later priority (N1001). An inherited feeder with a new name got a command to open during catch-up (N1002).
- **Cause:** across a gap, only a name of the removed rows counted, or a site without feeders. Names are unique only within a site, and that result outlasted the gap. Any other name counted only after catch-up.
- **Fix:** one rule applies with and without a gap, which replaces the fix for N931. For a site that has feeders, a result across a gap is provisional. The site stores the range of epochs, and is inhibited until it has compared each with the next, or until a confirmation.
  The range is separate from the lost digest, so its end cannot end an inhibit that the witnesses have reported.
  A gap that ends 16 or more epochs before the current one starts no range, because a start loads only the recent epochs and the last ones of earlier committees.
- **Option:** ignoring a gap would open an inherited breaker before catch-up, or for good if the epochs are beyond the retention.
- **Cost:** the site is inhibited until catch-up has fetched the range. If an epoch of it is beyond the retention, it needs the confirmation, even if the new feeder was unrelated (as in N931): the two tables equal those of a move. The file of the inhibits has two more optional fields.
- **Tests:** `TestSkippedEpochsInhibitASiteOnlyIfItGotAFeederInTheRemoval`, `TestSiteIsInhibitedWhileSkippedEpochsCanHaveMovedAFeeder`, `TestEpochGapInhibitsTheSiteUntilAConfirmation`.

## A move after another table has dropped the removed rows

- **Found by** a model review of the limits. On real processes, the inhibited breaker opened.
- **Cause:** the comparison needed the removed rows in the previous epoch.
- **Fix:** the member searches all its epochs for them. The tables of a move equal those of a really new feeder, so it inhibits both, but only the feeders with new names.
  Its other feeders are shed as before the change. That needs a rise of its number of feeders, or a name of the removed rows that it has never had. No format changes.
  The check waits while a gap is open, because it advances the stored epoch, which would hide an inheritance within the gap.

| Rejected option | Reason |
|---|---|
| Inhibit the whole site | It left ordered load on (N932) |
| Search only for the name | It misses a renamed feeder, as in the script |
| Count each new name and point | A table without points gives both to a renamed feeder, so a general renaming would inhibit the fleet |
| Stop after as many additions as the removed site had rows | A really new feeder would use up the count |

- **Cost:** once a site with feeders has been removed, each feeder that is added to a member needs `gridpact inhibit off --feeder`. So does one after any removal whose epochs the member no longer holds.
  A new disk with a cluster file from before the addition needs it again.
- **Limit:** a moved feeder that gets a new name, and replaces another feeder in the same change, has the tables of a renaming.
- **Tests:** `TestFeederThatCanComeFromAnEarlierRemovalIsInhibited`, `TestLateMoveFromARemovedSiteInhibitsOnlyTheNewFeeder`, repro/feeders/later_move_loses_inhibit.py.

## N1041: the removed site got its rows within the skipped epochs

- **Found by** a model tester of the fix for N1002, on real processes. A member returned after the retention, and its inherited breaker opened in 2 of 2 runs.
- **Cause:** across a gap, the comparison needed the removed rows in the epoch before it.
- **Fix:** any removal within a gap counts, if the member has a new feeder.
- **Cost:** the provisional inhibit also follows the removal of a site without feeders, and applies to a new disk whose cluster file has no table yet.
- **Test:** the cases of N1041 in `TestFeederThatCanComeFromAnEarlierRemovalIsInhibited`.

## N931 beyond the retention

- **Cause:** catch-up stopped at the retention, although each peer loads the newest 32 epochs. The needless inhibit then lasted until a confirmation.
- **Fix:** in a cluster with feeders and a removed site, catch-up fetches those 32. With a retention of 1,024 slots and an absence of 275 s, a real site stayed inhibited before, and not after (one run each).
- **Test:** `TestRecentEpochsOfAnyAgeAreFetchedAfterARemovalWithFeeders`.

## N1102: the member was down during the move, and returned with a new disk

- **Found by** a model tester of the fix for the late move, on real processes. The inhibited breaker opened in 5 of 5 runs.
- **Cause:** the fix of N933 skipped the epochs up to the cluster file's, because the witnesses' stamp had their result. That is false if the site never ran in them.
- **Fix:** that fix is undone, so a new directory compares all epochs that it fetches. An opened breaker is worse than a needless inhibit.
- **Cost:** N933 is open again. A site that has taken over feeders needs the confirmation once more after each new disk (`TestKnownIssueNewDiskRepeatsAConfirmedInheritance`, which had required the opposite).
- **Rejected:** skipping the epochs if the stamp has had a revision. An unrelated, earlier inhibit gives it one too. An epoch in the stamp would be exact, and changes the wire format.
- **N1105:** the same tester showed that the breaker still opened during an order, before catch-up had those epochs. After any removal, a new directory with feeders now starts with all earlier epochs as a gap.
  So it is inhibited until it has them, or until a confirmation if the first one is beyond both the retention and the newest 32.
- **N1106, open with N933:** each feeder that was added after a removal is inhibited again too, which only `gridpact feeders` shows. An order of all load left 8 of 64 MW on.
- **Tests:** `absent_member_with_new_disk_loses_inhibit.py` and `new_disk_opens_breaker_before_catch_up.py` in repro/feeders. The script of N734 now reads the reason from the status, because the log has only the first one.

## N1103: a member without feeders, and rows that were dropped before the removal

- **Found by** a model tester of the fix for the late move, on real processes. The inhibited breaker opened in 3 of 3 runs.
- **Cause:** the search for a late move left such a member to the first comparison, which needs the rows in the epoch before the removal.
- **Fix:** its first feeders start inhibited if a held epoch has rows of a removed site, both sites were members together, and the first comparison has not applied.
- **Cost:** really new first feeders of such a member need `gridpact inhibit off --feeder` too.
- **What remains, by reading:** the member must still hold an epoch with those rows. Assuming them otherwise would inhibit a whole cluster at its first table.
- **Tests:** the cases of N1103 in `TestFeederThatCanComeFromAnEarlierRemovalIsInhibited`, repro/feeders/spare_member_takes_dropped_row.py.

## What remains of N931

A site that has skipped an unrelated new feeder and a removal is inhibited until it has the epochs between (`TestKnownIssueUnrelatedFeederInhibitsASiteUntilCatchUp`).
Until then it holds the same two epochs as in a run in which the feeder has moved, where a command would open an inhibited breaker.
If a skipped epoch is beyond both the retention and the newest 32, the site needs the confirmation. Its peers have that epoch only on their disks, and serve none from there.
