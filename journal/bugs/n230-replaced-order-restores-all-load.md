# N230: an order to shed more restored all load below an earlier order

- **Found by:** a model developer, with the [seeded schedules](../decision-authorization-of-a-command.md). Shown in lockstep only.
- **Symptom:** under `restore_only_on_release`, an order of 100 kW was lowering 800 kW. During an outage, a timed order of 900 kW replaced it and expired. The output then fell to 0 kW.
- **Cause:** dropping the rise resumed the first order's authorization, which no order bounded any more.
- **Fix:** replacing an order ends its authorization, also a suspended one.
- **Test:** `TestOrderAuthorizesExactlyItsOwnFall`.
- **Cost:** the rest of that fall needs another command.
