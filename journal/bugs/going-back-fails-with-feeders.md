# The steps for going back failed with a feeder table

- **Found by** a model tester of the operator's tools.
- **Symptom:** the earlier binary's `init --feeders` refused the table of the saved configuration.
- **Cause:** a cluster file names the sites of its feeders by id, and `init` by name. Ids also change if sites were removed.
- **Fix:** step 3 has a command that converts the table.
- **Cost:** none.
- **Test:** repro/upgrade/going_back_with_feeders.py, which runs the command from the changelog.
