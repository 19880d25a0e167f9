# N773: a power cut soon after a restore left no site that could start

- **Found by** a model tester of the core, on real processes with ext4.
- **Symptom:** after `cp -a` of the backups, the cluster confirmed an order. A power cut before the kernel's writeback left `identity` empty at every site.
- **Cause:** a controller syncs only the files that it writes.
- **Fix:** a start from a recognized copy first syncs the directory's file system.
- **Test:** repro/disks/power_cut_after_restore_prevents_start.py.
- **Cost:** that start waits for all unwritten data of the file system.
