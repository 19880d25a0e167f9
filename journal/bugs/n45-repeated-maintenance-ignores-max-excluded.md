# N45: a repeated `maintenance on` ignored `max_excluded`

- **Found by** a model tester of the changes, on real processes (`maintenance/maintenance_repeat_ignores_max_excluded`).
- **How it showed:** one site was in maintenance, and `max_excluded` others crashed. A second `on` said that it could be switched off, although `off` would have armed the cluster.
- **Cause:** [N11](n11-repeated-maintenance.md) applied only the committee's limits to an unlisted controller. The checks of `max_excluded` and of the replica groups still skipped it.
- **Fix:** for maintenance, both count the controller whether it is listed or not. A group also refuses it if its read quorum needs several members that are in maintenance.
- **Tests:** `TestRepeatedMaintenanceIsRefusedBeyondMaxExcluded`, `TestRepeatedMaintenanceIsRefusedWithoutAReadQuorum`.
- **Cost:** `on` is also refused if so many are down that this controller's return alone would not arm the cluster.
