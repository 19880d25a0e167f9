# Data directory format 2

## Problem

Holds need the output state in each vote, and the record needs each slot's output, arrival time and uncounted controllers. An edited cluster
file could start on old directories with another committee, and 16 slots then got two outcomes. A full disk needed a restart. Released
directories hold up to 666 MB, which a start must not rewrite.

## Votes

| Option | Assessment |
|---|---|
| Entries of 320 bytes | Fit any state, but cross sectors, so a torn tail would look like corruption. |
| Variable-length frames | Rejected in [storage](storage.md) for the same reason. |
| **Further 64-byte entries for the state** | A usual vote takes two entries in one block, so the device sees no more. A version 1 log is a valid version 2 log. |

The first rule for keeping the holds was "never release the newest vote with an output state". It is wrong: that vote can be open, and a later ballot
without a state can replace it after all older ones are gone. The log keeps the newest *releasable* one as well as the open ones.

## Cells

Cells of 128 bytes would double the disk use and could not share a segment with old ones. The new fields fit into 64 bytes with the arrival time as a 56-bit
offset from the slot, and both lists behind one reference. The output can arrive after the decision, whose bytes must never change, so it has a field in
both parts. Details identify their layout by the checksum's seed, which lets an old decision get new details. Migration is two small renames.

Reads used to return a buffered record without looking at its cell. A conflicting record, or one without the output, then hid the stored one until the flush.
Reads now merge both, at the cost of one cached read for a buffered slot that was written before.

## Committee

Version 1 did not store it. Refusing only a vote log outside the committee misses the reported case, in which the former non-acceptors start
first. So a history without a vote log inside the committee is refused too. With the released binary and 15 real controllers, exactly the 5 acceptors had a
vote log, and after an edit of the zones both kinds were refused. An edit that keeps a controller's role cannot be detected at its first start.

## Recovery from a write failure

A second `fdatasync` after a failed one succeeds without writing anything. The options were to keep all unsynced records in memory, or to write back what
the affected segments read as. Peers hold the same decisions, so the history does the latter; the output journal exists nowhere else, and does the former.
On a real ext4 that was filled for 35 s, the controller voted again 0.5 s after space was freed, and no slot was missing.

## Wear

MB per day at the block device, measured as in docs/storage.md, with a steady output / one that changes every second:

| Design | Not an acceptor | The same with `lazytime` |
|---|---|---|
| Version 1: history synced every 5 s | 354 / 354 | 354 / 354 |
| Both files synced when the journal has a new entry | 297 / 501 | 201 / 501 |
| **Journal within 5 s and grown by pages, history every 30 s** | 281 / 346 | 169 / 240 |

The guess that a sixth of the syncs would give a sixth of the bytes was wrong. Each write changes a modification time, and ext4 commits those every 5 s
whether or not anything is synced. The second design was worse than the old one for a changing output, because every append changed the file's size.

An acceptor went from 1,773 to 1,520 MB, but mostly because the one measured synced a vote in only four slots of five; storage accounts for about 70 MB of that, and
`lazytime` for 180 more. Not built:

- `O_DIRECT` votes of 512 bytes would cut 1.4 GB to 0.18 GB at the block layer. Flash still programs a whole page per flush, so the figure would improve and the card would not.
- Writing the history only at a sync would end the commits, but a reported decision would no longer survive a kill on its own controller.
- Preallocating segments would save commits with `lazytime`, but make every controller of a shared host write 1 MB in the same slot.

## 32-bit ARM

`pwrite64` takes its offset in an aligned register pair there. `pwritev` takes two words in the same arguments everywhere, so no file is specific to an architecture.
A type-based search for conversions from 64 bits to `int`, and the tests built for 386, found five more in the lab and one in a test's sort function.
