# N14: an offline change during a sealed change of the committee stopped the cluster

- **Found by** a model tester of the core.
- **Symptom:** an acceptor that had missed the seal took the offline record, and the next one refused it. The operator started the cluster as told. It never decided again, and `resume` failed.
- **Cause:** two configurations were committed as one epoch. `prepare` did not look at the seal, and the refusal did not say to take the record back.
- **Fix:** `prepare` makes the checks of `install`, so a sealed acceptor writes no record. Each refusal after which the record is useless names the file to delete where it was taken.
- **Tests:** `TestInstallRefusesASecondConfigurationOfAnEpoch`; repro/configuration/offline_change_deadlocks_sealed_committee.py, which prepares the record at the unsealed acceptor.
- **Cost:** none.

An unsealed directory equals one of a cluster without a change, so its `install` cannot refuse. A record that comes into force only once a majority states it, as a first cluster file does,
would need no manual step, but changes the protocol. It was not tried.
