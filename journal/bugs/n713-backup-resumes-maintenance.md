# N713: a restored backup put a site back into maintenance

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom:** three backups from during a maintenance undid `maintenance off`, past `max_excluded`. The third site shed nothing, and no reply named it.
- **Cause:** a start took the file `maintenance` for current, also in a copied directory.
- **Fix:** in a copy, that file counts only until the first timely decision. Its roster then determines the state, as for a new disk.
- **Test:** `restored_backups_exceed_maintenance_limit` in repro/maintenance.
- **Cost (derived):** a true maintenance ends if the site's directory is a copy and a `resume` without that site has also lost the roster.

Ending only a maintenance that exceeds the limits was rejected: the first two backups would still undo a confirmed command.
