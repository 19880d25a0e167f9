# N26: two absent members of a group can prevent every fall

- **Found by:** a model tester of [the quorum rule](hold-quorums.md), which had caused it.
- **Symptom:** no fall until a release, with two of a group down and (a) a restart while load is shed, or, with k = 2, (b) any restart of a third member, or (c) two that have never started.
- **Cause:** two disks verify nothing, because one can be old and the other can have missed the write.
- **Fix:** only (c): two members without intact copies and without any version may state their site once they have seen a floor of 0 kW. **(a) and (b) are open by choice.** Their answers equal those of an old disk beside a replica that missed a confirmed hold, so no rule can end the wait and keep that hold.
- **Tests:** `TestFirstStartWithoutOneOrTwoMembersPreventsNoFall`, `TestRestartWithTwoMembersDownPreventsAFallOnlyIfLoadIsShed`. `requests/two_absent_members_prevent_fall` in repro/ is expected to fail, and passes with `--first-start`.
- **Cost:** with k above 1, a hold that sheds nothing yet can be missed if two members lose their disks while the other two are down.
