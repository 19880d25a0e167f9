# N8: an outdated file set added loads to 0

- **Found by** a model tester of the operator's tools.
- **Symptom:** after one operator had entered four loads, a second file from the epoch without loads was accepted. 1,000 of 20,000 kW were shed.
- **Cause:** an absent load is listed as "" while no site has one, and otherwise as "0". `isReversal` compared those texts.
- **Fix:** it treats both as 0. No other key has two spellings of its default.
- **Tests:** `TestOutdatedFileIsRefusedOnlyIfItUndoesAChange`; repro/configuration/outdated_file_zeroes_loads.py.

**Cost,** derived from the fix and not measured: a file that is meant to remove the added loads is refused as outdated too.
