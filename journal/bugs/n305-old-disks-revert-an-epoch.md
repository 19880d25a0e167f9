# N305: more than K old disks revert the configuration

- **Found by** the campaign, seed 84014158. All runs are simulated.
- **Symptom:** slots 137 to 139 are decided in epoch 3, and slots 168 to 170 in epoch 2 again. No slot has two decisions, and epoch 3 returns with the one acceptor that still has it.
- **Cause:** of five acceptors, 1 and 4 were paused while 0, 2 and 3 decided the first slots of epoch 3. Then 0 was paused, and 2 and 3 restarted with disks from before those slots.
  The other four continued the newest state that they had, and the epoch is a part of it. That is two old disks where K is 1, so it exceeds the third [disk assumption](../../docs/guarantees.md#disks).
  The run passes if those disks are kept or empty.
- **Attempt, not kept:** let `GetOldDiskLimit` be t. The seed then passes, and the scenario below goes from 20 failures in 20 seeds to none.
  But five sites of which one is dead then stop for good after two others restart with intact disks, with 20 of 20 seeds against none.
- **Why no rule serves both:** in one run, 0, 2 and 3 decide some slots, and 2 and 3 return with old disks. In the other, they decide nothing, and return with the same disks, which are current. While 0 is silent, the other four cannot tell these apart.

## The part that can be told apart

The two runs have equal disks only if the old ones are snapshots. A directory that is restored from a file backup has new inodes.

| Evidence of a copy | Verdict |
|---|---|
| The inode or device number | Changes across mounts on overlayfs and FUSE, and a deleted directory's inode numbers are reused |
| The change time | `chown -R` changes it, and a file cannot store its own |
| The birth times of the vote files | A rewind or a migration can replace those files |
| A file that stores its own birth time | **Chosen.** No system call sets that time, and a rename keeps it |

| Treatment of a copy | Verdict |
|---|---|
| As an empty disk | Moving most directories during a full stop would need `resume`, and leave the slots of the stop pending for good |
| It counts for no quorum until it has caught up, but for a read that all acceptors answer | **Chosen.** No wait can reveal more then. `disks.pml` checks any number of copies |

A cluster that decides makes such an acceptor current with its next decision, as before. The cost is that a cluster whose directories were mostly moved needs every acceptor, or `resume`.
The lab and the audit delete the marker from their old disks, so that they still test the quorums.
The tests are in `copied_disks_test.go`, and `TestRestoredDirectoriesCountForNoQuorumUntilTheyHaveCaughtUp` runs real processes.

## The limit

A restore that overwrites the files in place, or skips the unchanged marker, is not recognized, although the birth or change times of the vote files show it.
That remains a known issue: `TestKnownIssueRestoreOverTheOldFilesIsNotRecognized`. A fix must read those times before a start replaces the files, and store the result.

A snapshot of the file system or the machine keeps all times. For that, the two runs above remain equal. The third disk assumption states that limit, and this scenario shows it:

```yaml
name: two-old-disks-revert-an-epoch
controllers: 5
max_faults: 2
zones: 1
slots: 80
seed: 1
link: {loss_percent: 0}
proposals: {pattern: single, min_kw: 0, max_kw: 0}
faults:
    - {at_slot: 12, action: pause, target: {ids: [1, 4]}, duration_ms: 6000}
    - {at_slot: 27, action: pause, target: {ids: [0]}, duration_ms: 6000}
    - {at_slot: 27, action: kill, target: {ids: [2, 3]}, duration_ms: 500, disk: old}
changes:
    - {at_slot: 20, origin: 0, depth: 3}
```
