# N232: a dropped rise carried an order's wait through an outage

- **Found by:** a model developer, with the [seeded schedules](../decision-authorization-of-a-command.md). Shown in lockstep only.
- **Symptom:** under `restore_only_on_release`, an order of 100 kW met a standing hold of 800 kW. An outage with a brief rise followed, and the hold ended in it. The output fell without another command.
- **Cause:** the rise suspended the wait of N186 like an authorized fall, so the census that showed the hold ended nothing.
- **Fix:** a rise ends that wait. An unapplied step or an earlier unapplied rise still suspends the authorization.
- **Test:** `TestOrderAuthorizesExactlyItsOwnFall`.
- **Cost:** if the hold had ended just before the order, such an outage now needs another command. That widens the open part of N186.
