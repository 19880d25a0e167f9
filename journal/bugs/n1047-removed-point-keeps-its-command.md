# N1047: an IEC 104 master kept `open` for a point that the table had removed

- **Found by:** a model tester of the feeders, on real processes.
- **Symptom:** a cut-off site returned after its failed feeder's row was deleted. The master's last value stayed `open` at 0 kW.
- **Cause:** only the current points were compared with the sent ones.
- **Fix:** a command point that has left is sent once as intermediate, with IV and SB.
- **Limit:** a master that is disconnected then, and in no event group, learns of it only because its interrogation lacks the point.
- **Cost:** one object for each removed feeder.
- **Test:** `repro/feeders/iec104_removed_point_keeps_open.py`.
