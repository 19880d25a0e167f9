# N88: a proposal for one slot survived a later order

- **Found by** a model tester, as a sibling of [N19](n19-one-slot-proposal-survives-release.md).
- **Symptom:** a proposal of 700 kW for one slot, and then an order of 100 kW, were accepted before one cut-off. The refused slots after it kept 700 kW.
- **Cause:** the order ended the last setpoint before its own slot's setpoint was stored.
- **Fix:** that setpoint acts in its slot, and is not retained. A vote that repeats it therefore needs adoption, like a new one. Both checkers now require the new rule.
- **Tests:** `TestOrderEndsTheSetpointOfItsOwnSlotAfterThatSlot`, `TestOrderMustEndTheSetpointOfItsOwnSlot`.
- **Cost:** one byte in that slot's value.

Dropping the proposal, as a release does, would restore load for a slot under a client that proposes in every slot.
An order at first did not wait for early cut-offs, which was [N141](n141-proposal-for-next-slot-survives-order.md).
`spec/requests.pml` has the rule as its property 4, and the former one as the variant `BROKEN_ORDER_RETAINS_SETPOINT`.
