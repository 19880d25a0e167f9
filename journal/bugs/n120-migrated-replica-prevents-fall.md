# N120: a replica that missed the upgrade prevents a fall

- **Found by** a model tester of the holds, on real processes.
- **Symptom:** a replica is down during the upgrade from bdbd3e2, and first starts in a full restart, which a holder of its group misses. No load is restored until that site returns, or a `release`.
- **Cause:** a migrated copy counted as an intact disk only beside its site (`isIntactFor`), so the group had two intact disks and needed three.
- **Fix:** a replica counts its own migrated copy beside two intact ones. It is then intact itself, which the others learn by their repeated queries. No message changes.
- **Why that is safe,** as `spec/migration.pml` checks:
  - A write under the new rules is on two of any three disks. A migrated disk has what it has acknowledged, unless it is the one old disk.
  - A hold of bdbd3e2 can be on its site alone. A replica's copy becomes intact only by merging the site's copy or one that descends from it, or after a state has shown that no such hold stands.
    The flag is written with the record, so that also holds for an old disk.
  - The exception is a directory of format 2 that bdbd3e2 never opened. It is the one old disk, so the second intact copy has the hold.
- **Rejected:** one intact copy beside two migrated ones, because of that exception. Nor may the site count its own migrated copy, because it counts those of its replicas.
- **Tests:** `TestReplicaThatMissedTheUpgradeCountsBesideTwoIntactCopies`, `TestOneIntactReplicaVerifiesNoMigratedCopy`; repro/upgrade/migrated_replica_prevents_fall.py.
- **Cost:** none. If two replicas of an absent holder have missed the upgrade, the fall still waits, as in [N30](n30-upgrade-trusts-stale-copies.md).
