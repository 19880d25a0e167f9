# R10: `changed_at` stayed on entering shadow mode

- **Found by:** a model tester of the clients.
- **Symptom:** equipment went from 70,000 kW to 0, and `changed_at` still had the time of the rise.
- **Cause:** the actuation compared only the decided output, which shadow mode leaves as it is.
- **Fix:** applying a slot of the other mode is a change if the output is above 0 kW.
- **Tests:** `TestEnteringShadowModeIsAChangeOfTheOutput`.
- **Cost:** none. A controller that restarts across the change still keeps the earlier time.
