# N10: the remedy for a refused offline record left a false epoch

- **Found by** a model tester of the operator's tools.
- **Symptom:** an acceptor that had missed epoch 2 took an offline record for that epoch, and the next acceptor refused it. After the printed remedy, the first still listed an epoch 2 that never ran.
- **Cause:** a record did not name the configuration from which it was prepared.
- **Fix:** it names that hash, in a JSON field that earlier builds ignore. `install` deletes a newest offline epoch with another hash, and the controller fetches the true one.
- **Tests:** `TestInstallDeletesAnOfflineEpochThatIsNotItsPredecessor`; repro/configuration/offline_remedy_keeps_false_epoch.py.
- **Cost:** a controller that has missed every epoch after a true offline one fetches that one again.
