# N231: a short order expired before its fall, which then restored all load

- **Found by:** a model developer, with the [seeded schedules](../decision-authorization-of-a-command.md). Shown in lockstep only.
- **Symptom:** under `restore_only_on_release`, an order of 100 kW for one slot shared its slot with a higher proposal. After an outage, or one undecided slot, the output was 0 kW.
- **Cause:** N142 and N186 extended the order by one slot, which covered neither a gap nor a suspension.
- **Fix:** each decision first extends the order through its own slot, if the authorization waits at the demand or is suspended. So a timed order can resume too, which N225 had left.
- **Tests:** `TestOrderAuthorizesExactlyItsOwnFall`, `TestOrderBoundsItsFallAfterUndecidedSlots`.
- **Cost:** the status shows such an order beyond its slot count. It is at most the applied output, and so sheds nothing.
