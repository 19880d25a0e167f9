# N26: two absent members of a group can prevent every fall

- **Found by:** a model tester of [the quorum rule](../hold-quorums.md), which had caused it.
- **Symptom:** no fall until a release, with two of a group down and (a) a restart while load is shed, or, with k = 2, (b) any restart of a third member, or (c) two that have never started.
- **Cause:** two disks verify nothing, because one can be old and the other can have missed the write.
- **Fix:** only (c): two members without intact copies and without any version may state their site once they have seen a floor of 0 kW. **(a) and (b) are open by choice.** Their answers equal those of an old disk beside a replica that missed a confirmed hold, so no rule can end the wait and keep that hold.
- **Tests:** `TestFirstStartWithoutOneOrTwoMembersPreventsNoFall`, `TestRestartWithTwoMembersDownPreventsAFallOnlyIfLoadIsShed`. `holds/two_absent_members_prevent_fall` in repro/ then passed only with `--first-start`.
- **Cost:** with k above 1, a hold that sheds nothing yet can be missed if two members lose their disks while the other two are down.

## Groups without a hold

"No rule can end the wait" was wrong: it holds only for rules that ask the group.

- **Fix:** the output state lists [the holders](../holders.md), and a fall waits for no other site. That also replaces the fix of (c), and its cost.
- **Tests:** `TestGroupWithoutAHoldPreventsNoFallAfterARestartOfTheCluster`, `TestFaultsJustAfterTheFirstStartPreventNoFallWithFewHolders`, `TestUnregisteredSiteConfirmsNoHold`, `TestOnlyASiteWithoutAHoldExpires`,
  `TestAbsentGroupIsWaivedAmongManyHoldersUnlessItHasAHold`. The script now passes.
- **Left:** the wait for a group that has a hold, and for any group while more than 16 sites have had one. `TestKnownIssueTwoCurrentReplicas...` and `TestKnownIssueFaultsJustAfterTheFirstStart...` show them.
  `TestTwoDisksCannotShowThatNoHoldIsConfirmed` runs the first with and without a confirmed hold that one running member has missed, and that the other's old disk lacks. All decisions and both disks are equal.
  In the second, the three replicas' disks equal those after a confirmed hold that one missed before its first verification, and that two lost with their disks.
