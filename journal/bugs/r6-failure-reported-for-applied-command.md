# R6: a command that took effect was reported as failed

- **Found by** a model tester of the clients.
- **Symptom:** an order shed 60,000 kW, but after a proxy's 502 the CLI reported a plain failure. `maintenance off` got 503 during a shutdown, although it was stored.
- **Cause:** the client took every status but 504 as definite, and never reported an unknown outcome for a proposal. The maintenance handler returned the error of calls that follow the write to the disk.
- **Fix:** every 5xx reply has an unknown outcome, except the controller's own 503. Proposals and withdrawals follow the same rule. Errors after the write no longer fail the request.
- **Tests:** `TestOnlyTheControllersOwnRefusalIsADefiniteFailure`, `TestStoredMaintenanceChangeIsConfirmedDuringAShutdown`; repro/interfaces/proxy_502_reported_as_failed.py and maintenance_off_503_but_stored.py.

A failed write of the maintenance file still got 503, although its rename or removal can precede the failed sync, and then applies at the next start. Every such failure now gets 504 with its cause:
`TestPartlyStoredMaintenanceChangeHasAnUnknownOutcome`. Undoing the change would need the same disk.

**Cost,** derived from the fix and not measured: some requests that took no effect now have an unknown outcome, so the caller must check the status or repeat them.
