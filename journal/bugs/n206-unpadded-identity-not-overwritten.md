# N206: a full disk could not overwrite an identity without padding

- **Found by** a model tester of the [padding for Btrfs](s11-full-disks-and-bad-blocks.md).
- **Symptom:** acceptors with full disks stopped voting when their identity had to change, if an earlier build of format 5 had written it. No release wrote such a directory.
- **Cause:** a start accepted the file without its padding, but the overwrite required the padded size.
- **Fix:** it requires only the two copies.
- **Test:** `TestFullDiskOverwritesAnIdentityWithoutPadding`.
- **Cost:** none.
