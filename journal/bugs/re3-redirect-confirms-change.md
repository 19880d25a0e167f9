# RE3: `config apply` reported a change that it never sent

- **Found by** a model tester of the clients.
- **Symptom:** behind a redirect with status 301, the command printed "in force" and exited with 0. `key replace` would have deleted the key in force.
- **Cause:** Go follows 301, 302 and 303 with a GET, whose reply decoded as the result of the change.
- **Fix:** the client follows no redirect that changes the method, and names the new address. `ApplyConfiguration` also rejects a reply that is no result of a change, which covers both commands.
- **Tests:** `TestReplyOfAnotherRequestConfirmsNoChangeOfTheConfiguration`; repro/commands/redirect_confirms_unapplied_configuration.py.
