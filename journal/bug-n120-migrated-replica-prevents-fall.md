# N120: a replica that missed the upgrade prevents a fall (open)

- **Found by** a model tester of the holds, on real processes.
- **Symptom:** a replica is down during the upgrade from bdbd3e2, and first starts in a full restart, which a holder of its group misses. No load is restored until that site returns, or a `release`.
- **Cause:** a migrated copy counts as an intact disk only beside its site (`isIntactFor`), so the group has two intact disks and needs three.
- **Fix:** not attempted. The copy could count as the one old disk beside two that were verified under the new format. That needs a check in `spec/quorums.pml`.
- **Test:** repro/requests/migrated_replica_prevents_fall.py, an expected failure.
