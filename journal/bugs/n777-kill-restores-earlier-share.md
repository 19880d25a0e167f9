# N777: a kill just after a new epoch brought back the earlier share

- **Found by** a model tester of the core, on real processes.
- **Symptom:** equipment read 17,500 kW. The process was killed 50 ms later, and then showed 10,000 kW.
- **Cause:** only other kilowatts of the whole cluster made the journal write at once.
- **Fix:** another epoch does too.
- **Test:** repro/configuration/kill_after_share_change_shows_old_share.py.
- **Cost:** one write for each epoch.
