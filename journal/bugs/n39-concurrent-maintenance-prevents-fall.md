# N39: concurrent maintenance of three members of a group prevented every fall

- **Found by** a model tester of the changes, on real processes (`maintenance/concurrent_maintenance_prevents_fall`). It was a regression of [the quorum rule](../hold-quorums.md).
- **How it showed:** `maintenance on` ran at three members of a replica group at once. All were admitted, and 50,000 kW stayed shed after the only request fell to 0.
- **Cause:** the check of [N35](n35-maintenance-of-three-prevents-fall.md) was local. The roster's draft, which serializes the other limits, knew no groups.
- **Fix:** the check is part of `Roster.CheckAbsence`, which both the controller and the draft use. A shutdown is not limited, because a refusal does not prevent it.
- **Rejected option:** a second local check once the controller is unlisted. All three could then be refused, and a controller whose command has timed out or crashed would never check.
- **Test:** `TestConcurrentMaintenanceKeepsAReadQuorum`. Two older tests put a whole group into maintenance to reach other limits; they now reach them with other controllers.
- **Cost:** the roster does not know which sites are blocked or waived, so their groups now limit maintenance too.
