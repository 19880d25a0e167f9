# N293: a late migration keeps a request file with copy-on-write (open)

- **Found by** a model tester of the fixes of [S11](bug-s11-full-disks-and-bad-blocks.md).
- **Symptom:** a Btrfs disk is full when the upgraded controller starts, so it migrates only once space is freed. When the disk is full again, writes act but get 504. No confirmed write was lost.
- **Cause:** `prepareOverwrites` runs only at a start that can write. A restart while the disk has space therefore ends the problem, by the code.
- **No fix was attempted.** The file would have to be replaced while the controller writes requests.
- **Test:** repro/clients/late_migration_keeps_copy_on_write.py is expected to fail.
