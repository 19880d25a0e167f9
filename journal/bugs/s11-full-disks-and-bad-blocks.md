# S11: full disks stopped votes, and one bad block stopped an acceptor

- **Found by** a model tester of consensus and its disks.
- **Symptom:** three full disks of five stopped the cluster within 16 s, and deleted no expired segment. One unreadable block ended an acceptor's votes for good.
- **Cause:** every failed write of the history was a failed disk. Pruning first wrote a new file. A write read its cells first, and failed on that.
- **Fix:** a full disk is a host problem. Logged decisions replace their votes at a compaction, and equal ones share an entry. The identity is overwritten in place if there is no space. An unreadable block reads as zeros, and is zeroed before a write. An unreadable vote file is a corrupt one.
- **Tests:** `TestAcceptorWithAFullDiskVotesAndNamesTheProblem`, `TestFullDiskKeepsVotesAndDecisionsDurable`, `TestFullDiskDeletesItsExpiredSegments`, `TestUnreadableBlockLosesOnlyItsSlotsAndIsRewritten`; four scripts in repro/disks.
- **Cost:** a transient read error can cost 64 slots, which are fetched again.

Votes still stopped after about 1,000 different decisions, or 4 minutes, because those filled the vote log. An acceptor now preallocates the file `overflow`, with room for the decisions of a whole write buffer.
A sync of the history on a full disk appends them there, and releases their votes. `TestFullDiskVotesAfterManyDifferentDecisions` was an expected failure before.
`TestOverflowMovesToTheHistoryDespiteACrashAtAnyOperation` and `TestRewindDropsTheLaterDecisionsOfTheOverflow` cover the way back. The cost is 2 MiB per acceptor, which each start reads.

| Option | Verdict |
|---|---|
| Drop the oldest logged decisions | Disks of one size fill together, and a power cut would then lose reported decisions |
| Delete history within the retention | Loses them for certain |
| Preallocate segments | 68 minutes, and not for their lists |
| A file that is deleted when space is needed | Whatever has filled the disk takes that space too |
| A larger vote log | Each start and each compaction would write megabytes |
| **A preallocated file for decisions** | Chosen |

No finite disk can both save and vote without end. The limit is now that of the write buffer, 4.5 hours, whatever the setpoints. The simulator still treats a full disk as a failed one.

A start on a full disk did not vote either, because it wrote the vote log to new files. It now writes both files back, syncs them, and compacts in place:
`TestRestartOnAFullDiskVotesAndLosesNoVoteInACrash`, `TestAcceptorVotesAfterARestartOnAFullDisk`. A torn or corrupt log still needs space, because it can depend on the generation that a compaction overwrites.

## Copy-on-write file systems (partly fixed)

There an overwrite needs free space, so preallocation did not help. The docs stated that as an exception, without an attempt. A model reviewer ran `disks/full_disks_stop_cluster --btrfs`:
with three full Btrfs disks of five, the votes failed with ENOSPC, a proposal got 503, and nothing was shed (2 of 2 runs on real processes).

Each start now sets `FS_NOCOW_FL` on the data directory, and new files inherit it. The load was then shed in 12 of 12 runs. A start with free space replaces the vote files, so an existing directory needs no migration.
`TestFilesOnBtrfsAreOverwrittenInPlace` mounts and fills a real Btrfs. CI does not run `--btrfs`.

**Cost,** not measured: Btrfs neither checksums nor compresses those files, and so does not repair them from a mirror. The controller's own checksums remain. A start makes two more `ioctl` calls.

In all 12 runs the write acted but got 504, and a model tester of this fix found that pruning or a new retention still stopped the votes. Btrfs keeps a file of up to 2,048 bytes in its metadata, where the flag has no effect,
and `identity` and the request files were that small. The second request file could also be missing, on any file system. All three are now padded to 4 KiB, and the first save creates both request files, for two more syncs.
The write then got 200, and the tester's script shed its load, in 3 of 3 runs each. `TestFullDiskOverwritesTheIdentityAndTheRequestsOutsideInlineFiles` models that limit.

The request files of bdbd3e2 kept copy-on-write, so a write on full disks got 504 after an upgrade (1 of 2 runs). A start now replaces such files with equal ones, and creates a missing second one: 0 of 2 runs.
That test's upgraded case fails without it.

### A reserve file

ZFS has no such flag. An acceptor there keeps `reserve`, 8 MiB of random bytes, which it deletes when a recovery finds the disk full. From then until 32 MiB are free, the status has `disk_full`.
`TestFullCopyOnWriteDiskVotesInTheSpaceOfItsReserve` fails without the deletion. The cost is those 8 MiB; the votes still pause until the recovery, which begins after 2 s.

OpenZFS was not available, so Btrfs without the flag stood for it. On real processes, three of five acceptors' disks filled, and a site proposed 30 s later:

| Disk, and what filled it | Runs that shed without a reserve | With one |
|---|---|---|
| Copy-on-write; a writer that then stopped | 0 of 2 | 4 of 4 |
| Copy-on-write; a writer that keeps trying | Not run | 0 of 4 |
| Btrfs with the flag, just after a snapshot; a writer that then stopped | 0 of 2 | 0 of 2 |
| The same, 10 minutes after the snapshot | 1 of 1, with 504 | Not run |

Half of the runs in the first two rows, and those of the third, used a prototype that kept a reserve on every file system. The snapshot shares the reserve, so its deletion frees nothing, and Btrfs with the flag gets none.
Votes overwrite both their files within minutes, which ends the sharing. zfs-fuse 0.7 was tried too. Its votes did not stop in any of 12 runs, with or without a reserve, so it shows nothing about the fix.

### What is left

- With a snapshot or a running writer, no file can help. Each durable write needs a free block. Every block that the controller could free belongs to the snapshot too, or can be taken before the controller's write.
  `TestFullCopyOnWriteDiskConfirmsNoVote` models that disk, on which the prototype failed too.
  Nor can the acceptor vote without the write. Take two runs, in one of which it votes before a power cut. Its disk is equal in both, so it would contradict that vote, and disks of one size fill together.
- The configuration of up to about five sites, and a new file of the output journal, fit in the metadata of Btrfs. So the fix of [N201](n201-full-disks-stall-committee-change.md) does not reach such a cluster:
  `TestFullCopyOnWriteDiskCommitsASmallConfiguration`. Preallocating a block without changing the size was built, and failed on a real Btrfs, which still moved the file into its metadata.
  So it did after an overwrite of a file that was written at 4 KiB and then truncated. Format 6 repeats the copies in a configuration file up to 4 KiB, and the test now passes. It models Btrfs; no real one was tried.
