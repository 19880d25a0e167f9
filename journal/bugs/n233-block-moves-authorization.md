# N233: a block or an unblock moved the slot of an authorization

- **Found by:** a model, as a lead, and then the [seeded schedules](../decision-authorization-of-a-command.md). Shown in lockstep only.
- **Symptom:** under `restore_only_on_release`, any block or unblock just after an order restored load below a hold that ended after the order. In an outage it ended a restoration at an unapplied step.
- **Cause:** the waits of N36, N106 and N186 counted from the last command of any kind.
- **Fix:** a release or an order restarts the minimum hold that it lifts, and the waits count from that start.
- **Test:** `TestOrderAuthorizesExactlyItsOwnFall`.
- **Cost:** no new field. Blocking the holder in the slot after an order needs another order, as a later block always did.
