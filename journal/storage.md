# Storage

## Problem

A vote sync is on the critical path of every decision. The history holds 10 million slots that arrive in any order and are
rewritten, yet a controller must start in 1 s within 25 MB, and 1,000 of them share one disk in tests. Only the chosen design was
built and measured; the other options were rejected by reasoning, and their numbers are calculations.

## Vote log

| Option | Assessment |
|---|---|
| One growing file, compacted by rename | Each sync also commits a new file size, and compaction needs a second thread or adds two syncs to an append. |
| Variable-length frames | A corrupt length hides what follows, and a bit flip in the last frame cannot be told from a torn tail. |
| **Two preallocated files, fixed 64-byte entries** | Compaction is an ordinary append to the other file. Entries never cross a sector, so a tear leaves valid old or new entries, and any checksum failure is corruption. |

An append takes 0.12 to 0.14 ms at p50 and 0.25 ms at p99 on one host. It is one write and one sync, which is the minimum.

The files are created at the first append. Creating them at every start would write 256 MB for 1,000 controllers, most of which
never vote. The cost is four syncs in the first append of a directory's life.

Two hazards were found by reasoning before the tests ran:

- Recovery cannot start a generation in place. If the newest snapshot is torn, the other file has the only full copy, and a second
  crash would destroy it. Recovery therefore writes new files and renames them.
- A killed process leaves readable but unsynced data. "The decision is readable" does not justify dropping a vote, so the history
  sync includes the segment of each vote that it releases. The first version missed the same problem for directory entries:
  it synced them at the first history sync, by when a segment could have reached the disk before `identity`. Open now syncs the directory.

## History

| Option | Assessment |
|---|---|
| Append-only log with an index | Three versions of each slot, and an index of 40 MB or more to load or to persist. |
| Embedded key-value store | Caches and background compaction in 1,000 processes, and no determinism in the simulator. |
| Excluded bitmap in each cell | 125 bytes per slot at 1,000 controllers and 1,250 at 10,000, mostly repeated. |
| Two copies of each cell | Protects the details from tears inside a sector, at twice the disk use. |
| **Direct addressing, 64-byte cells, shared lists in the same file** | No index, one file to sync. The decision has its own checksum and is rewritten with identical bytes. |

Open takes 9 ms at 10 million slots and 11 ms at 100 million; the worst of 3,000 cold reads took 1.4 and 2.9 ms.

A later [write buffer](write-buffer.md) holds records only until they are written.
A block cache would save the `pread` before each `pwrite`. A whole slot costs 4 to 5 µs of 250 ms without it, and a cache could
disagree with a corrupt disk, so there is none.

Known cost: if power fails after a rewritten cell reached the disk but before its new list did, the slot keeps its decision, counts
and applied time but reads with known depth 0. Preventing that needs a sync between the two writes.

The segment size follows the retention. With a fixed 16,384 slots, three segments for each of 1,000 simulated controllers would
take 3 GB; with a fixed 1,024, 100 million slots would be 98,000 files. A simulated controller now takes about 150 kB.

## Retention

Deleting below `clock - retention`, or below `newest slot - retention`, loses everything to one far-future reading. Counting
segments alone lets far-future segments occupy the quota for ever. The rule requires both an excess of segments and age relative to
a slot just written. Writes below the retention are accepted, because refusing them could make backfill fetch one slot without end.

## Evidence

The crash test stops a random workload at each modifying operation, applies a kill, a power loss or a tear (512 bytes down to 1),
and compares with a naive reference through four further crashes. It found no bug in the implementation.

Nine deliberate defects checked the tests. Seven failed at once. Two survived, no directory sync at Open and retention by count
alone; each now has a test that fails on it. Four fuzz targets ran for 20 s each (1.8 million inputs) without a failure.

## The resulting rules

The oldest segment is deleted when both conditions hold:

1. There are more than `ceil(retention_slots / segment slots) + 2` segments. Up to as many again do not count if they hold only slots that recovery closed, as after a jump of the clocks.
2. All its slots are past retention, measured from the newest slot written since the last sync.

`identity` records the deletion first, and peers pass that on. So a higher retention brings no slot back and decides none again: a pruned slot stays 410.

A journal file is deleted after the segment that follows its own. Storage reads no clock. One decided slot far in the future deletes nothing within the retention. Each further jump to a new
far-future segment can delete one more old segment. After a long outage, old segments stay until new ones replace them.

The excluded and uncounted lists are stored once for neighbouring slots that share them. The worst case is a new pair per slot and knowledge depth.
Memory is 24 bytes per segment plus the open votes and the write buffer. At most 4 segments stay open.

The event loop reads the disk only to serve or search old history and, on an acceptor, every 4 s. No read waits for other I/O.

**Vote log.** An append is one write and one `fdatasync`. When a file is full, the append starts the next generation in the other
file and includes every vote still needed, so compaction needs no further call. A vote is dropped only after its slot's decision was
synced in the history, or after retention deleted a segment at or above its slot. The newest accepted vote with an output state
is never dropped: it carries the holds through a power cut of the whole cluster. Opening rewrites both files by atomic rename.

**Requests.** A change overwrites the older file with the whole table: one write and one `fdatasync`, after a running vote sync. A torn or corrupt
file leaves the previous table, and the replica group supplies the rest. A failed write is repeated every 2 s.

**History.** The cell of a slot is at `(slot - segment start) * 64`; unwritten cells are holes. Lists are appended after the last
cell. Records of nearby slots share one `pread` and one `pwrite`, and a new list adds one `lseek` and one `pwrite`.
