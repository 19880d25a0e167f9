# N775: a disk that stalled before a decision brought back the previous output

- **Found by** a model tester of the core, on real processes with a frozen ext4.
- **Symptom:** the site applied 70,000 kW, was killed, and then showed 0 kW.
- **Cause:** the fix of [N741](n741-crash-on-stalled-disk-restores-output.md) counted the start as a reboot, which outdates only a flagged output. The flag had waited behind the same stall.
- **Fix:** after a crash, a missing `boot` outdates the output by itself.
- **Tests:** `TestKillWithAnUnwrittenFlagOutdatesTheOutput`, repro/disks/earlier_disk_stall_restores_output.py.
- **Failed attempt:** renaming `boot`, so that a file which a power cut has lost would not count. Unlike the removal, the rename of a killed process did not take effect after the stall.
- **Cost:** a power cut that loses a newly created `boot` leaves the site without an output until it applies or adopts one.
