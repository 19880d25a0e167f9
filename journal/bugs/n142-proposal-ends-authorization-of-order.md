# N142: a proposal in an order's slot ended its permission to lower the output

- **Found by** a model that read the code.
- **Symptom:** under `restore_only_on_release`, 400 kW were shed. A one-slot proposal of 250, 400 or 700 kW shared its slot with an order of 100 kW. The output stayed at the proposal's value.
- **Cause:** the output reached the demand in that slot, which ended the authorization, although the order ends that setpoint.
- **Fix:** an order of at most the output stays authorized if only its own slot's setpoint keeps the output up. A rise in that slot keeps its minimum hold. A standing proposal still ends the authorization.
- **Pitfall:** an order for one slot would have expired by then, and the output would fall below it. It lasts one more slot in this case.
- **Checker:** it allows that fall, and requires it if the order's slot is known.
- **Tests:** `TestOneSlotProposalDoesNotEndTheAuthorizationOfAnOrder`, `TestRiseInTheSlotOfAnOrderKeepsItsMinHold`, `TestOrderMustLowerTheOutputAfterTheSetpointOfItsOwnSlot`.
- **Cost:** a flag in that slot's value.
