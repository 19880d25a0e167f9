# N9: an offline epoch started at the time of `prepare`

- **Found by** a model tester of the operator's tools.
- **Symptom:** after `config offline prepare` on a clock an hour ahead, a restarted site showed the previous epoch's shadow mode, 0 kW instead of 70,000, and new slots read as the old epoch.
  A record that was prepared before the stop gave its epoch to slots of the previous one.
- **Cause:** the start slot came from the preparing host's clock, and nothing compared it with anything.
- **Fix:** `install` refuses a start more than 1 s after its own host's present, or at or before a stored decision. `prepare` makes the same checks on its own directory, which it locks.
  A start taken from the history would need no clock, but the acceptors stop in different slots.
- **Tests:** `TestInstallRefusesAStartThatIsNotBetweenTheDecisionsAndThePresent`; repro/configuration/offline_epoch_has_wrong_start.py, also with `--early`.
- **Cost:** a cluster whose clocks ran ahead needs its rewind before an offline change.
