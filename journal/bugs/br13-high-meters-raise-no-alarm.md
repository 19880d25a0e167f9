# BR13: meters that read too high raised no alarm

- **Found by** a model tester of the feeders, on real processes.
- **Symptom:** with meters 10 times too high, `load_implausible` stayed off.
- **Cause:** each load was clamped to 150% before the sum was compared with 150%.
- **Fix:** a survey has the nominal load of the clamped feeders. More than half of the metered load raises the alarm.
- **Test:** `high_meters_raise_no_alarm` in repro/feeders.
- **Cost (derived):** about 4 bytes in a survey, only while a reading is clamped.

An unclamped sum was rejected, because one faulty meter would set the load factor of the fleet.
