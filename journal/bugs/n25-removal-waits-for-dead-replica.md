# N25: the removal of a dead site waited although no hold could exist

- **Found by:** a model tester of [the quorum rule](../hold-quorums.md), which had caused it.
- **Symptom:** with three of a group destroyed, released and blocked, the change stayed in `preparing`.
- **Cause:** one verified replica no longer verifies an incoming copy, and the handover ignored blocks and waivers.
- **Fix:** it does not wait for the copy of a blocked or waived site.
- **Tests:** `TestHandoverDoesNotWaitForTheCopyOfABlockedOrWaivedSite`; `configuration/removal_waits_for_dead_sites` in repro/.
- **Cost:** none.
