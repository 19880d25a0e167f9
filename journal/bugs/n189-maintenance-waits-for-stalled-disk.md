# N189: `maintenance on` hangs on a stalled disk, and acts when the stall ends

- **Found by** a model tester of the clients, with a frozen ext4.
- **Symptom:** the command had no reply, and `maintenance off` got 409. At the thaw, the site fenced itself.
- **Cause:** the command waited for the disk without a timeout, under the mutex that its opposite needs.
- **Fix:** saves run in order in the background. After 4 s the command gets 504 and leaves the running controller as it is. After any failed save, another one restores the file.
- **Cost:** a disk that needs over 4 s for that file cannot change the maintenance state.
- **Test:** `TestMaintenanceCommandOnAStalledDiskIsAnsweredAndHasNoLaterEffect`. The tester's sequence passes on real processes.
