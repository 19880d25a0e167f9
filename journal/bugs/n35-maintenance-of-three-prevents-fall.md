# N35: maintenance of three members of a group prevented every fall

- **Found by:** a model tester of [the quorum rule](../hold-quorums.md), which had caused it.
- **Symptom:** `maintenance on` was accepted at three members of one group, and no later emergency's load was restored.
- **Cause:** one listed replica no longer states a site, and the check for maintenance ignored the replica groups.
- **Fix:** it is refused if it would take the last read quorum from a site. Requests in the same slot could still pass together, until [N39](n39-concurrent-maintenance-prevents-fall.md).
- **Tests:** `TestMaintenanceOfAThirdMemberOfAReplicaGroupIsRefused`; `maintenance/maintenance_of_three_prevents_fall` in repro/.
- **Cost:** that refusal. A second member is still accepted, although the other two then confirm no write unless it keeps running.
