# N203: an offline change gave an epoch a second configuration

- **Found by** a model tester of the operator's tools, as a lead.
- **Symptom:** all acceptors' disks were full during a change, so only the other sites stored epoch 2. `config offline` then installed another epoch 2 on all acceptors.
  The other sites refused it, and after a start no site had a valid output.
- **Cause:** `prepare` and `install` looked for a later epoch only in the configuration files, which need free space.
- **Fix:** they also read it from the votes, and send the operator to a controller that has the epoch.
- **Tests:** `TestInstallRefusesAnEpochThatTheVotesProveCommitted`; repro/configuration/offline_change_reuses_unstored_epoch.py.
- **Cost:** none.

A vote in the stage `starting` does not count: no controller may have committed its epoch, and then no directory could prepare a record. After a stop in those first 4 s of an epoch,
only the sites that have stored it refuse, with the remedy of [N10](n10-offline-remedy-keeps-false-epoch.md).
