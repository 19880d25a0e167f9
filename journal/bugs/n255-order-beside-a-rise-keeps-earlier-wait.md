# N255: an order beside a one-slot proposal did not end the wait of an earlier policy

- **Found by** a model tester of the core, on real processes without a fault. The second fix of [N199](n199-policy-change-ends-suspended-wait.md) had caused it.
- **Symptom:** load waited for a release under a later policy with only a minimum hold. An order of 100,000 kW shared its slot with a proposal of 300,000 kW, and the output stayed there.
- **Cause:** the rise continued the wait under any policy, but the order's authorization outlasted that proposal only under `restore_only_on_release`.
- **Fix:** it also does so while load waits.
- **Tests:** `TestOrderBesideAOneSlotProposalEndsTheWaitOfAnEarlierPolicy`; repro/policy/order_beside_rise_keeps_earlier_wait.py.
- **Cost:** none.
