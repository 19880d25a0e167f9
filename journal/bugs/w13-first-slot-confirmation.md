# W13: the first slot after raising the confirmation count used the old count

- **Found by:** a model tester of histories, whose checker saw one site raise the output in such a slot.
- **Symptom:** the slot was reported under the new epoch, but its setpoint needed only the old number of sites.
- **Cause:** deliberate: relays had merged the slot's offers down to the old count, so the new one would have refused the slot.
- **Fix:** while a higher count is pending, offers keep enough proposals for it, and the first slot needs the higher of the two counts. The checker and the audit require that too.
- **Tests:** `TestFirstSlotOfAnEpochNeedsItsHigherConfirmationCount`.
- **Cost:** offers have their new size while the change is prepared.

## Seed 5001220

This row's campaign seed, "too much load is shed", has another cause, and is not fixed here. Its 1,000 simulated controllers overload their links without
any fault. At bdbd3e2, slots 344 to 404 were not applied, and their marks came up to 15 s late. With no census the floor could not fall from 997,601 kW, which
the checker requires within 40 fault-free slots. The first slot that was applied afterwards had the right output. So the overload is the bug, and not the policy.

The overload has [its own entry](w13-roles-overload-a-trunk.md).
