# N1068: after the upgrade, the only writer among several masters could not end its hold

- **Found by:** a model tester of the operator's tools, on real processes.
- **Symptom:** the load stayed shed although the relay wrote 0 kW, until `release --absent`.
- **Cause:** 55b1d67d has not recorded which of several admitted clients owns a hold.
- **No fix in the code exists.** In one run the master that writes 0 kW has made the hold, and in the other a second master has. The directories are equal, and the second run must keep the load shed.
- **Fix:** the upgrade's first step tells the operator to name the writer's source.
- **Test:** `repro/upgrade/upgrade_keeps_hold_of_unnamed_master.py`, which fails without that flag.
