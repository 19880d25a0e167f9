# Configuration changes on real controllers

[configuration-epochs.md](configuration-epochs.md) and [committee-change.md](committee-change.md) have the protocol. This entry has what an operator sees.

## The file against the disk

At b1f4541 a parameter was changed by stopping all controllers and editing every file. Now nobody copies files, so after one change all of them are outdated.

| Option for a file that differs at the start | Assessment |
|---|---|
| Use the file | A restart would undo changes, and could restore an old committee |
| Submit the difference as a change | A reboot would apply a half-finished edit to the whole grid, without an author |
| Refuse to start | A power cut would turn a harmless edit into an outage |
| **Use the disk, and compare the file with every stored epoch** | A file that matches one is only outdated. One that matches none raises a host problem with the difference, until it is applied |

An edit back to an earlier epoch's values reads as outdated. So does any edit on a controller that lacks the file's own epoch.

## Outdated files

| Option | Assessment |
|---|---|
| Require the file's `epoch` to be in force | The API does. For the command, the second edit of one file would fail, and an inventory has no epoch |
| Rewrite `epoch` in the file after a change | Modifies the input, which can be generated or read-only |
| Merge the two edits | The file would not be what is in force, although new sites start from it |
| **Refuse what reverses a change since the file's epoch** | A deliberate rollback has the same content as a stale copy. So each epoch records `user@host:path`, and a file stems from the last epoch that it made |

Two colleagues who each append a site both take the next id. The second file then reads as a rename and a move, which the first version of the rule allowed.

## A cluster that cannot decide

Wrong addresses prevent their own correction, so one change moves at most t running sites. For the rest, `config offline` writes a committed epoch to stopped disks.
Deriving it on each host was rejected: the coordinators must propose equal values, which include the start slot, and a disk that is behind lacks the replica groups.
A flag that takes addresses from the file would not repair links.

A site that moves listens on both addresses from the preparation on. Its peers answer for 5 s at any address that an epoch has given it, or a site that was off would never learn its own move.

## New sites

Five new sites that are the whole committee of their file get no answer from the old ones, and satisfy the rule for a first start. `init` now writes
`initial_controller_count`, and `config show` writes `epoch`. A file from an earlier `init` that is only appended to has neither, and only first-start tokens protect it.

## What only real processes showed

| Symptom | Cause |
|---|---|
| The output journal missed the start of shadow mode | The engine reported an output only when its kilowatts or flags changed, not its epoch |
| `config apply` hung at a controller that it removed | The origin waited for later decisions, which it no longer gets |
| New sites never joined | Their file named another committee for the first term. Tags failed, and a term query was answered only across terms. The simulator gives new sites the right file |

One more came from reading: the output from before a start took its epoch from its slot. With a missing epoch in between, a value from shadow mode would have reached equipment, flagged invalid.

## Measurements

Real processes on loopback without link emulation, on 32 cores at a load average of 70 to 85.

| Cluster | Command | Time |
|---|---|--:|
| 1,000 sites, 30 running; three runs | `config show`, 117 kB | 0.11 to 0.14 s |
| | `config apply --dry-run`, a shuffled inventory with 20 added and 20 removed | 0.30 to 0.39 s |
| 120 running, t = 6; one run | `config apply`, 20 added and 20 removed | 3.0 s |
| | `config apply`, all 15 acceptors replaced | 7.9 s |

With 970 of 1,000 down no certificate arrived, and the change itself was not in force after 50 s.
The predicted effect is the schedule that the controllers derive. The three simulations of `plan` take seconds for each of the two configurations.

Of 67 respelled inventories and 28 cluster files, none lost or renumbered a site unnoticed. A curly apostrophe shows as a rename.

Decoding a configuration of 1,000 sites and comparing it with the cluster file takes 1.9 ms. The first version compared in the epoch's first slot, before a relay forwarded the decision. It now does so on receipt.
