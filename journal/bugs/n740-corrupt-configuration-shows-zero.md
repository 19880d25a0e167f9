# N740: with a corrupt configuration, a restarted site shows 0 kW

- **Found by:** a model tester of the core, on real processes.
- **Symptom:** a cluster has left shadow mode, and sheds load. A site restarts cut off, with its newest configuration zeroed, and shows 0 kW as its output.
- **Cause:** the journal stores no epoch, so the start took the newest readable one, which was in shadow mode. Other loads would give a wrong share.
- **Fix:** the output is outdated if its slot can belong to a missing epoch: one up to that of the checkpoint, or one between two stored ones.
- **Tests:** `TestOutputNeedsTheConfigurationOfItsSlot`, `repro/disks/corrupt_configuration_shows_zero_output.py`.
- **Cost:** a site that has missed an epoch, and restarts before it applies a slot of a later one, shows no output until then; derived.
