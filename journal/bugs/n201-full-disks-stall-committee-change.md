# N201: disks that filled during a change of the committee stopped the cluster

- **Found by** a model tester of the operator's tools.
- **Symptom:** three of five acceptors' disks filled after the stage `checking`. Nothing was decided, and the status recommended `resume`.
- **Cause:** an acceptor votes in a new committee only once the committed record is stored, and that was written to a new file.
- **Fix:** without free space, it overwrites the pending record, which has the same size, one copy at a time. While the record is not stored, the status names the disk.
- **Tests:** `TestFullDiskCommitsAStoredConfigurationAtomically`; repro/disks/full_disks_stall_committee_change.py.
- **Cost:** a crash between the two copies leaves a file that the next start must repair, which needs space.

An acceptor that lacks the pending record still needs space. It has not passed the check, so it counts among the t that may be absent.
