# N94: a read-only file system prevented the start

- **Found by** a model tester of leases, clocks and storage.
- **Symptom:** a controller whose disk was remounted read-only exited at its next start, so its site shed nothing.
- **Cause:** every file was opened for writing, also to read it.
- **Fix:** on such a mount, an existing file opens for reading, and its writes fail like those of any failed disk. A segment is opened again after such a write.
- **Tests:** repro/disks/read_only_disk_prevents_start.py; `TestHistoryIsWrittenOnceAReadOnlyMountIsWritable`. On real mounts, an acceptor and another site also recovered after a remount.
- **Cost:** such a site now changes its output without a trace on its disk, which is the open case of [D9](d9-power-cut-restores-output.md).
