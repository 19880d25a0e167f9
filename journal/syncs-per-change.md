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

## What cannot be saved

A restore in place writes back the contents and modification times of all files. What differs afterwards is only an inode or a name that was created after the
backup, and a backup can directly precede any change. So recognizing the loss of a change takes an operation on metadata for that change.
Acceptors therefore still replace `birth` at each higher hold, at most once per slot. The cluster continues from their disks.

## What is given up

Both cases need at least five changes without a pause of 5 s.

- A site outside the committee that crashes within 10 s of a backup, and is restored from it in place, shows that backup's output, invalid, until it reaches a peer. That was already so after a fall.
- `resume` after a power cut can miss a rise of the last 5 s that neither a hold nor the restoration policy keeps. In a cluster of 20 or more sites, some sync in each slot.

`TestOutputThatKeepsRisingCostsAtMostOneSyncPerRise` counts the syncs and renames of a leaf and an acceptor.
