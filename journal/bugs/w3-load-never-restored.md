# W3: load was never restored after ordinary events

- **Found by:** four model testers.
- **Symptom:** no fall after planned work on one group, after adding sites, after a first start without one site, or with one broken path.
- **Cause:** replicas that left together were marked stale, and could not verify each other. A verification waited for every listed member. New replicas were chosen among sites that had never run.
- **Fix:** under [the quorum rule](../hold-quorums.md), an absence does not end a verification, and any sufficient answers complete it. A vacancy goes to a listed controller, and a replica stays unless a listed one is better. So the groups now depend on the origin's roster, which a run records with each request for a change.
- **Tests:** `TestBrokenPathInAGroupPreventsNoFall`, `TestFirstStartWithoutOneOrTwoMembersPreventsNoFall`, `TestUpdateGivesNoCopyToAControllerThatDoesNotRun`; the seven scripts of W3 in repro/, such as `maintenance/maintenance_prevents_fall`.
- **Cost:** the rule adds [other waits](n26-two-absent-members.md).
