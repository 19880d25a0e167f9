# N185: an order within an unapplied rise restored all load

- **Found by:** a model tester of the core, in the fix of [N55](n55-unapplied-order-restores-load.md).
- **Symptom:** 100,000 kW was under a minimum hold. At the start of an outage, a timed order of 150,000 kW was sent twice, or once after a higher request. Afterwards all sites had a valid 0 kW.
- **Cause:** the order was compared with the decided output, which included a rise that nobody applied. Its authorization outlasted that rise.
- **Fix:** an order above the applied output, and at most the decided one, authorizes a fall only to its own value until a mark or a census shows that much as applied. Dropping the rise revokes it.
- **Rejected,** by argument: comparing with the applied output alone. In an armed cluster, an order within an action delay of a rise would then lift nothing.
- **Tests:** `TestOrderWithinADroppedRiseRestoresNothing` and the two that follow it; repro/policy/repeated_order_restores_all_load.py.
- **Cost:** by the encoding, up to 6 bytes in the value until that mark. Such an order that expires sooner keeps its load shed until then.
  That is [N238](n238-order-outlasts-its-slots.md).
