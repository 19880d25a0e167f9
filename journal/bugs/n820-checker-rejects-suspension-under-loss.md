# N820: the checker rejects a suspended output under heavy loss

All runs are simulated: 100 controllers, 200 slots, a new proposal in each slot, and no fault.

- **Found by** a model developer, while measuring [N624](n624-short-validity.md).
- **Symptom:** at 35% loss, 6 of 8 seeds reported promise 2, because one slot kept its predecessor's output. At 20, 25 and 30%, none of 8 did.
- **Cause,** traced in all six: five or more late slots in a row have no output. The coordinators of a following slot then have no recent mark, and [suspend](../suspension.md) it, as they must.
  The specification had noticed that outage. But it allowed no suspension after 10 s without a fault, and a declared loss is no fault. So the outputs were right.
- **A second cause,** seen once: a single coordinator lacked the marks, and its value was decided. The specification allowed for that only beside a fault.
- **Fix:** a slot without a fault that loses over 25% of its datagrams may be suspended, if the marks were interrupted or some controller is disarmed.
- **A third cause,** in seed 4 after other fixes had moved the draws: a rise was decided but not applied, and the next slot was suspended, kept it, and was applied. The specification took that for the rise of an ended request,
  although the site still proposed that value, and only its offer was lost. It now allows a kept rise up to the slot's own proposals
  (`TestSuspendedSlotMayKeepAnUnappliedRiseOnlyWhileItIsProposed`). The controllers [had another reason](../review-of-recovery-fixes.md#a-rise-that-a-suspended-slot-keeps) to apply it, so the same run without that proposal would still be rejected, by reading.
- **Cost:** in such slots the checker accepts a suspension. It still requires an applied slot in every 10 s.
- **Test:** `TestSuspensionUnderHeavyLossIsNoViolation`. Three of its four seeds fail without the fix. With it, 48 of 48 seeds pass.
