# SP3: restored file backups reverted an applied order

- **Found by** a model tester of the documented limits.
- **Symptom:** four of five acceptors were restored from backups that preceded an order of 80,000 kW. All five went to a valid 0 kW.
  The backups were restored either without the file `birth`, or over the existing files after a crash within 10 s of the backup.
  A model tester of the operator's tools found the same with complete backups of sites that became acceptors later (N710), because only a vote created `birth`.
- **Cause:** a missing `birth` counted as a kept disk. And `birth` was replaced only every 10 s, so a backup could have the current one and lack an order.
- **Fix:** every directory gets `birth` before its identity file, at its creation or migration, so one without it is a copy. Every site replaces
  it at each rise, command and epoch, once it has caught up.
- **Tests:** `TestDirectoryWithoutAnIntactMarkerIsACopy`, `TestDirectoryHasAMarkerBeforeItsFirstVote`,
  `TestMarkerIsReplacedAfterTheFirstAppendOncePerIntervalAndAtTheStop`; repro/disks/backups_without_birth_revert_order.py and
  backups_restored_in_place_revert_order.py; backups_before_committee_change_revert_order.py.
- **Cost,** derived: a rename and two syncs at every site for each such change, off the path of the votes.

## Options

| Option | Verdict |
|---|---|
| Replace `birth` before each vote is reported | Two more syncs in every slot's critical path |
| Compare the files' change times | `chown` and `chmod` change them in the same way as a restore that preserves the modification times |
| **Replace it when the change is decided** | Chosen. The output changes about 100 ms later |

## What remains

A snapshot restores the inode too. In one run the acceptors stop at time T. In the other they decide an order after T, stop, and are rolled back to T.
Their disks are equal, so both continue unless a site with the order answers. A restore in place after a crash between a decision and its marking is the same case.

The fault scripts had imitated a snapshot by deleting `birth`. They now keep its inode with a hard link.
A model tester of this fix found the same in the lab, and the audit had it too: their old disks had become recognized copies (`TestOldDiskIsNoRecognizedCopy`).
