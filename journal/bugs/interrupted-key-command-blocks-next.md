# An interrupted key command blocked the next one

- **Found by** a model tester of the operator's tools.
- **Symptom:** with a leftover `cluster.key.new`, `key add` failed with "file exists".
- **Cause:** the temporary file had a fixed name, and was created exclusively.
- **Fix:** its name has a random suffix.
- **Tests:** `TestConsecutiveRotationStepsAcceptEachOther`.

Removing the leftover first would let one of two concurrent commands rename the other's partial file.

**Cost,** derived from the fix and not measured: each interrupted command can leave a temporary key file, which nothing deletes.
