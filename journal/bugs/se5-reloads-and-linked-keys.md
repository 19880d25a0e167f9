# SE5: a reload could fail unnoticed, and `key replace` left the old key behind a link

- **Found by** model testers of the field interfaces and of the clients.
- **Symptom:** on a minimal Debian host, `systemctl reload` lacked the program `kill`, so a revocation never loaded. No alert covered the IEC 104 files. `key replace` turned a linked key file into a regular one, and the link's target kept the old key.
- **Cause:** `kill` belongs to procps, on which the package does not depend. Only the API exported the state of its credentials. The atomic rename replaced the link itself.
- **Fix:** the unit uses the shell's `kill`, which also covers the archive. Each station exports its listener, its expiries and the result of its last reload, and deploy/alerts.yaml has rules for them. `replacePrivateFile` resolves links, also for the cluster key.
- **Found by reading:** a revoked master's open connection was served for up to 250 ms after the reload. The reload now closes it before it logs its result.
- **Tests:** `TestMetricsDescribeTheStations`, `TestHealthStatesTheExpiriesAndTheResultOfTheLastReload`, `TestRevokedMasterIsNotServedOnceTheReloadHasReturned`, `TestReplacementOfALinkedKeyFileChangesItsTarget`, deploy/alerts_test.yaml; in repro/security, reload_needs_undeclared_package.py, iec104_certificate_raises_no_alert.py and key_replace_breaks_symbolic_link.py.

The station's metrics have their own names, because a new label on the API's would change series that users already query.

An unusable key file was only logged, so the next restart failed without a warning. It is now the host problem `key_reload`, which `GridpactHostProblem` covers (`TestWrongKeysLeaveTheRunningOnesInForce`).
