# H4: a lost disk beside a stale replica dropped a hold

- **Found by:** an earlier review for an old disk, and a model tester for an empty or corrupt one.
- **Symptom:** a site and a replica that both lacked a hold verified each other.
- **Cause:** two disks sufficed. The knowledge that a disk was empty ended with the next restart, and a corrupt table silently yielded the older file.
- **Fix:** verification needs three intact disks. Each copy has a stored flag that is set only by a verification, and an unreadable file clears all flags. A directory of format 3 counts as intact; earlier formats have no table, and count as empty.
- **Tests:** `TestLostDiskBesideAStaleReplicaChangesNoHold`, `TestNoRecordIsIntactAfterTheLossOfEitherRequestFile`, `TestMigratedDisksAreIntactAndTheirHoldsKeepTheirSources`; `holds/old_disk_drops_hold` in repro/.
- **Cost:** most of the waits of [the quorum rule](../hold-quorums.md). A torn write cannot be told from corruption, so it counts as an empty disk too.
