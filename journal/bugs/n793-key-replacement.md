# N793: a second key replacement blocked all changes after a restore

- **Found by** a model tester of the operator's tools.
- **Symptom:** the backups had a site's first key, the installed cluster file its second, and its key file the third. The cluster ran by the proof, but every change was abandoned.
- **Cause:** each change stores the cluster file's key, and the site delayed any change to a key that it lacked.
- **Fix:** a site accepts a key that lies between the one in force and its own in its proof. An earlier key still delays the change, so no replaced key returns.
- **Test:** repro/security/second_key_replacement_blocks_changes.py, `TestFileProvesOnlyTheOrderOfItsReplacements`.

The same tester found these:

| Symptom | Fix | Test |
|---|---|---|
| With a missing or outdated key file, `key replace` hung, and submitted the replaced key as the fresh one | It fails at once, and names the remedy | repro/security/key_replace_keeps_or_revives_key.py |
| After a restore it succeeded, and kept the key | It stores the key in use, and replaces that in a second change | The same |
| A change accepted public keys of low order, or unreduced ones | It refuses a new key that no private key can have | `TestSuccessorRefusesAPublicKeyWithoutAPrivateKey` |
| A key file with a byte order mark was refused | It is read | `TestKeyFileCanBeginWithAByteOrderMark` |
| A wrong key for a site in maintenance came into force | Not refused, because a host and its key are replaced during maintenance, and such a site acknowledges nothing. `config apply` warns | None |

**Cost,** derived: after a restore, `key replace` makes two changes.

## Further restores

Found by reading, and shown on real processes by repro/security/key_replace_after_restore_keeps_key.py:

| State after the restore | Symptom | Fix |
|---|---|---|
| The key file has two later keys, from an interrupted command | `key replace` stored the key in use, and succeeded | Any newest key that the site already uses is stored first, and then replaced |
| The cluster file has a key from `key generate`, and the key file its successor | The command advised deleting the key file | The proof can start at the cluster file's key |
| The same | Every change waited for that site, because its proof did not start at the stored key | The same |

If neither a proof nor the cluster file orders the two keys, the file can be outdated or newer than the restored epoch. The refusal now gives the remedy for each.
A site without a stored key, whose file exists, also takes two changes.
