# N22: a restart on a full disk showed an earlier output

- **Found by:** a model tester of the fix for D9.
- **Symptom:** the disk was full until the journal's last page was used up. The output rose to 80,000 kW, and the controller restarted with 123 kW.
- **Cause:** the "changing" flag is an append too, so it waited in memory with the change. The fix for D9 wrongly assumed that a process which ends without a reboot has written everything.
- **Fix:** after a failed append, the last entry on the disk is overwritten in place as superseded, and synced, if the output differs from it or is about to. A start shows no output from such an entry.
  The flag needs no clearing, because the entry stops being the last once there is space. The entry is found by reading the disk, since a failed write can have stored some of its entries.
- **Rejected:** a reserved last entry in each page, which does not cover the step to a new file. A marker file, which needs space, and a second ordered write to remove it.
- **Left:** a disk that takes no write at all, such as a read-only or frozen one, or a full copy-on-write file system, cannot record that the output has changed. A start [notices that](d9-power-cut-restores-output.md) only while it lasts.
- **Tests:** `TestFullDiskNeverBringsBackAnEarlierOutput`, `disks/full_disk_restart_shows_old_output`.
- **Cost:** while appends fail, each flush reads the last journal file, and one flush syncs.
