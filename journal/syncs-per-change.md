# The syncs that a change costs

## Problem

With data on a real disk, the storm on 1,000 processes took 15 cores at f25f110d instead of 5.7 at 55b1d67d, and had 11% of its slots on time.
`gridpact up` missed 61 to 86% of its slots. A tmpfs showed nothing, and [N770](bugs/n770-storm-is-late-on-real-processes.md) had been measured on one.

`strace` on a leaf of 60 real processes, for 60 slots with 30 rises:

| Calls | f25f110d | Now | Added by | What they protect |
|---|--:|--:|---|---|
| Sync of `checkpoint` | 31 | 3 | [SP10](bugs/sp10-resume-loses-rise.md) | `resume`, after a power cut of all sites and the loss of the acceptors' disks |
| Sync of the output journal | 31 | 3 | The same | Nothing. The checkpoint's request synced both files. The journal has [its own flag](bugs/d9-power-cut-restores-output.md) |
| Sync of `birth.tmp`, rename, sync of the directory | 30 each | 1 each | [SP3](bugs/sp3-unrecognized-backups.md) | A backup that is restored in place is recognized |
| Sync of the audit log | 2 | 2 | | A confirmed proposal of the site's own client |

Both fixes were about holds and orders, but both took every rise of the output as their trigger. The storm and `up` have no holds. Their
rises are requests for one slot, which the next setpoint ends, so a restart could not have continued them anyway.

## Options

| Option | Verdict |
|---|---|
| Sync only above the highest synced value | Unsound. The periodic sync, or the kernel's writeback, can store a later and lower checkpoint at any time |
| One token bucket for all changes | A confirmed hold could wait for the periodic sync, which is SP10 again |
| A bucket that refills during the changes, as that for falls did | All sites see the same decisions, so all would sync in the same slot, once in 20. Not measured |
| Recognize a restore by the checkpoint's change time, without `birth` | A restore and `chown` leave the same times, and `fdatasync` does not store them. A power cut could make every acceptor a copy |
| A rename without syncs | Still a rename per rise, and a power cut can leave an empty `birth` |
| **Classify the change by what its loss would undo** | Chosen |

The engine classifies each checkpoint as a command, a lasting rise or a transient change. The host has the
[one table](../docs/storage.md#syncs-after-a-change) that turns this into syncs. An isolated change of any kind is stored at once, so a real event costs what it did.
The checkpoint is synced alone. A site's ID selects the instant of each marking that is not urgent, as it does for the periodic syncs.

## Results

1,000 real processes on a virtual machine with 32 cores, with the data on ext4. The builds alternated, with the seeds 7311 to 7313.
Other tenants took up to 12 cores during some runs.

| The storm, 480 slots | f25f110d | 0e8e1d1a |
|---|---|---|
| Slots on time | 9.4%, 8.6%, 10.6% | 99.8%, **90.8%**, 99.6% |
| Median decision, ms | 218, 231, 223 | 100, 105, 102 |
| Cores | 15.5, 15.7, 12.6 | 5.1, 6.7, 5.6 |
| Mean steal time, cores | 0.16, 1.47, 2.06 | 0.01, 1.29, 0.20 |
| `gridpact up` directly afterwards: slots that miss | 84 of 131, in one run | 0 of 131, **4 of 130**, 0 of 127 |

On another such machine, 160 slots took 5.82 cores at 55b1d67d, with 2 misses, and 5.56 with the first version of this change, with none.

**Holds that rise in every slot still overload a shared disk.** The storm with four new holds of eight slots in each slot, for 100 to 120 slots:

| Build and disk | On time | Cores | Steal time |
|---|--:|--:|--:|
| f25f110d, ext4 | 0% | 14.3 | 0.41 |
| Now, ext4, two runs | 83%, 55% | 9.0, 9.6 | 0.01, 1.20 |
| Now, tmpfs | 100% | 5.2 | 0.02 |

That is 4,000 syncs per second on one device. Sites could take turns, but then the only survivor of a power cut could lack a confirmed hold.
A real site has its own disk, so it keeps its one sync.

## Wear

Per day, by the method of [the manual](../docs/storage.md#wear), with the default mount options. One run each.

| Controller | Output | f25f110d | Now |
|---|---|---|---|
| Leaf | Steady | 289 MB, 38,000 flushes | 283 MB, 37,000 |
| Leaf | A hold rises or falls every second | 5,295 MB, 404,000 | 1,359 MB, 171,000 |
| Acceptor | Steady | 2,963 MB, 549,000 | 3,091 MB, 586,000 |
| Acceptor | A hold rises or falls every second | 6,970 MB, 799,000 | 6,284 MB, 767,000 |

The manual had stated 346 MB for the second row, from a measurement that preceded both fixes.

## What cannot be saved

A restore in place writes back the contents and modification times of all files. What differs afterwards is only an inode or a name that was created after the
backup, and a backup can directly precede any change. So recognizing the loss of a change takes an operation on metadata for that change.
Acceptors therefore still replace `birth` at each higher hold, at most once per slot. The cluster continues from their disks.

## A wrong output, and its fix

The first version let a site outside the committee mark only every 10 s while the output kept changing. A model tester restored such a site in place after a power cut,
and it showed the lower output of its backup in 8 of 12 restarts. f25f110d showed none.

| Option | Verdict |
|---|---|
| Mark at once whenever the journal's flag is set, so that a backup is either recognized or flagged | The flag counts only after a reboot. And all sites of a shared disk would mark between a decision and its action |
| A flag in `birth` that the markings lag | Only after a reboot too, and every power cut in a burst would lose the output |
| **Check the journal's own times after a crash** | Chosen. It needs no write, and also covers falls, which f25f110d missed |

The test of SP3 had not restored in place at all: the harness keeps a hard link to `birth`, and `cp -a` replaces a file that has two. It now removes the link first.

The times are too weak as evidence against a vote log, as above. But a false alarm here only hides an output until the next slot.

## What is given up

After five changes without a pause of 5 s, `resume` after a power cut can miss a rise of the last 5 s that neither a hold nor the restoration policy keeps.
Its request was for one slot, and has ended by then. In a cluster of 20 or more sites, some sync in each slot.

`TestOutputThatKeepsRisingCostsAtMostOneSyncPerRise` counts the syncs and renames of a leaf and an acceptor.

## With action certificates

The storm on 1,000 processes of one 32-core machine, with the data on ext4. The runs of 480 slots alternated, with the seeds 86421 to 86423. No run had a violation.

| | f25f110d, 480 slots | 8e107f50, 480 slots | 8e107f50, 3,000 slots, seed 86424 |
|---|---|---|---|
| Slots on time | 10.4, 11.7, 12.1% | 100, 99.6, 100% | 99.43% |
| Median decision, ms | 224, 214, 226 | 96, 96, 96 | 96 |
| Median action, ms | 1,023, 1,000, 1,000 | 174, 174, 174 | 174 |
| Slowest action, ms | 3,250, 1,272, 1,324 | 288, 1,008, 1,250 | 1,260 |
| Valid outputs | 81.9, 94.5, 93.1% | 99.8, 99.7, 99.1% | 99.46% |
| Cores | 14.9, 15.8, 16.2 | 6.9, 6.8, 6.8 | 6.7 |
| Mean steal time, cores | 0.75, 0.01, 0.10 | 0.02, 0.01, 0.01 | 0.02 |
| Missed slots of `gridpact up`, of about 100 | 66, 66, 79 | 7, 6, 6 | 4 |

The targets of 99.9%, 5.7 cores and no miss in `up` are not met; the misses were [traced later](start-on-one-host.md). In the last run, `up` refused its 2nd, 4th, 6th and 8th slots and no later one,
which looks like a stride at the start. `0e8e1d1a` missed none in two of three runs.
