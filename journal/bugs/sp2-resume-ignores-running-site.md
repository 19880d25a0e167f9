# SP2: `resume` and restored backups ignored a running site

- **Found by** a model tester of the operator's tools.
- **Symptom:** the acceptors lost their disks or were restored, and went to a valid 0 kW. Another site ran throughout with an order of
  50,000 kW. It had been added, had moved, or had replaced its key.
- **Cause:** the read asked only the members of the old configuration, at their old addresses and with their old keys. An authentic announcement
  stated only the term, so it led to no fetch. The address for a reply to an unknown id expired after 1 ns, before any real host had sent it.
- **Fix:** that of [SP1](sp1-second-cluster.md). If the announcement is authentic, the acceptor also fetches the sender's epoch from the
  datagram's source address, so a moved site's order is kept without an operator. Beside copies, a read asks all members.
- **Wrong guess:** an authentic sender with the same epoch answers the read. An offline change of restored directories reuses the number of the epoch that added
  that sender, and the cluster went to 0 kW again. The announcement now has the configuration's hash.
- **Sibling,** found by a model tester of this fix: a removed site named its epoch to restored members, but did not serve it, so they fetched for ever. It now does
  (repro/resume/backups_before_removal_wait_for_removed_site.py). [AV5](av5-only-holder-stops.md) covers a holder that stops during the fetch.
- **Tests:** `TestUnauthenticPeerWithNewerDataPreventsEveryStart`, `TestCopiesFetchTheEpochOfAddedSites`; repro/resume/resume_ignores_added_sites.py,
  resume_ignores_moved_site.py and resume_ignores_site_with_replaced_key.py;
  offline_change_of_backups_ignores_added_site.py there, and repro/rewind/rewound_backups_revert_order.py.
- **Cost:** that of SP1. With site keys, the acceptors need the running site's `config show`, because they cannot verify its key.

## The limit

The backups are taken in a full stop. In run A, the cluster then starts, applies an order, and stops. In run B, it stays stopped. In both, the acceptors then start as below, and all other sites are stopped or cut off.

| Start | Run A | Run B | The acceptors have in both |
|---|---|---|---|
| Backups | The directories are restored | They are moved to new disks | The same files with new inodes |
| Snapshots | The disks are rolled back | They are kept | The same blocks |
| `resume` | The disks are lost | The disks are lost | Empty disks, and the command |

They receive the same datagrams, so they act alike, and their output lacks the order in A. To wait in A is to wait in B, where the silent site can be destroyed: one dead site would then
prevent every restart, and `resume` is the operator's decision not to wait. A counter outside the disk would recognize a snapshot, and the hosts are not assumed to have one.
For snapshots of some acceptors in a running cluster, see [N305](n305-old-disks-revert-an-epoch.md).

repro/resume/newer_data_is_unreachable.py is run A, an expected failure. Each of its three starts gave a valid 0 kW under an order of 50,000 kW.
