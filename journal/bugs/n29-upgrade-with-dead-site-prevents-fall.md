# N29: after an upgrade from b1f4541, one dead site prevented every fall

- **Found by** a model tester of the operator's tools.
- **Symptom:** after an upgrade during a shed, a confirmed write of 0 kW restored nothing. One controller without any request was dead.
- **Cause:** the fix of [H8](h8-upgrade-loses-holds.md) counted a directory of format 1 or 2 as an empty disk, so each group needed all four members.
- **Fix:** its copies are intact. It has acknowledged no record, so it has lost none. H8's later fixes make that safe: an inherited hold
  stays in the state until its site and a write quorum have synced it, so a disk that lacks it is the one that a quorum may lack.
- **Tests:** `TestVersion2DirectoryOpensWhole`, `TestDeadSitePreventsNoFallAfterAnUpgradeFromFormat2`, repro/upgrade/upgrade_with_dead_site_prevents_fall.py.
  H8's tests now start from intact disks, and pass with the same assertions.
- **Cost:** one more file is written by the migration.
- **Left:** a directory of format 2 that bdbd3e2 never opened is an old disk in a cluster that ran bdbd3e2. A group tolerates one of those.
