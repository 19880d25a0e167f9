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

## A restore over the existing files

Such a restore overwrites the marker in place, or skips it, so a marker that never changes misses it.

| Evidence | Verdict |
|---|---|
| The marker stores the vote files' birth times | Misses `cp` and `rsync --inplace`, which keep the inodes |
| It stores their change times at a stop | Every crash would look like a restore |
| It stores a lease on their change times | One more sync per lease, and a restore within the lease is missed |
| Each append stores its time | Changes the format, and compares the process's clock with the file system's |
| The change time is far from the modification time | Misses `cp` without `-p`, and Btrfs sets the change time when it replays its log |
| That, and each write leaves fixed digits in the modification time | Built, and removed: see below |
| Each vote file stores its birth time, and gets a new inode every few seconds | Writes 128 KiB each time while votes wait, and starts, rewinds and migrations must pass on a mismatch |
| The marker's name holds the horizon | Needs no sync, but a backup of a running controller can miss the renamed file |
| The marker gets a new inode every 10 s, and stores a synced horizon | **Chosen.** Old contents name an old inode, and old vote files are behind the horizon |

The marker is synced before its rename, and after the votes whose horizon it states, so every state after a crash is consistent. It has its own goroutine.
Starts and migrations keep the inode and the horizon. A rewind lowers the log's horizon, so it clears the marker's in place, unless that was ahead already.
`restore_test.go` runs 13 forms of `rsync`, `cp`, `mv` and `tar`. A constant marker recognized one of the first 12.

On Btrfs the identity is the inode number. As we recall, kernels before 2025 do not log a new file's birth time, and the marker is always new. We had no such kernel to test.

A directory of an earlier release has no marker. It is a copy if a vote file was modified before its birth, which misses a restore in place.

| Real processes | Stamps | Renewed marker |
|---|---|---|
| Power cuts on Btrfs after which 5 of 7 acceptors did not resume (`power_cut_marks_disks_as_copies.py`) | 2 of 54 | 0 of 68 |
| The same on ext4, and on XFS | Not run | 0 of 71, 0 of 69 |
| The same on Btrfs, with every cut during the votes | 18 of 251 | 0 of 61 |
| An acceptor's writes per day on ext4, from one run of 90 s | 3,059 MB | 3,570 MB |
| The same with `lazytime` | 3,110 MB | 3,582 MB |

### The failed design: stamps in the modification time

Wrong guess: both times are in one inode, so a power cut keeps them together. Intact disks counted as copies, and five of seven acceptors did not resume
after 18 of 251 power cuts on Btrfs. By reading, there are four causes: SIGKILL can separate a write from its stamp, `fdatasync` stores no times, a pause of 100 ms
separates the two times, and a log replay sets the change time. `chown` counted as a restore too, and each append took six more system calls.

## The limit

A backup that is newer than the marker, and restored over the existing files, is not recognized. Closing those 10 s would take a sync of metadata per vote.

A snapshot of the file system or the machine keeps all inodes. For that, the two runs above remain equal. The third disk assumption states that limit, and this scenario shows it:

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
