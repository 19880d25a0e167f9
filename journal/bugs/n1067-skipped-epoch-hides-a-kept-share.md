# N1067: a site in maintenance shows no output after it has skipped an epoch (open)

- **Found by:** a model tester of the operator's tools, on real processes.
- **Symptom:** the site was off during two changes, and for longer than the retention. It showed its kept share after its return, and no output after the next restart. Its equipment keeps the load.
- **Cause:** the output journal has the output's slot, but not its epoch. The directory then has the epochs 1 and 3, so the slot can belong to epoch 2, which can have another share (`storage.MayLackEpochOf`).
- **Not attempted.** The journal would need the epoch, which changes the disk format.
- **Test:** `repro/maintenance/skipped_epoch_hides_kept_share.py`, an expected failure.
