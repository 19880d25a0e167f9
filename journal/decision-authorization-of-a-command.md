# One set of rules for a command's authorization

Nine fixes had each added a case to the authorization, so a seeded lockstep test now compares it with a model of [the policy](../docs/policy.md#restoration), in both directions
(`TestRandomCommandSchedulesFollowTheRestorationPolicy`). It draws the slots of commands, withdrawals, blocks, rises, crashes and outages. Its first 4,000 schedules showed N230 to N233.

The rules change no encoding:

1. The authorization has its own slot, the start of the minimum hold that it lifts. No rule reads the last command any more ([N233](bugs/n233-block-moves-authorization.md)).
2. An order lasts until its fall has ended ([N231](bugs/n231-deferred-order-expires.md), [N250](bugs/n250-authorization-outlives-its-order.md)). This replaced two extensions by one slot, and N225's exception for timed orders.
3. Replacing an order ends its authorization ([N230](bugs/n230-replaced-order-restores-all-load.md)).
4. A rise ends the wait for a census ([N232](bugs/n232-dropped-rise-prolongs-census-wait.md)).

## Rejected, by argument

- A field for the authorization's slot changes the format. The anchors cannot tell a repeated order from an unblock without effect. Delaying a block until the wait ends can let it expire.
- Treating an order as given at the end of an outage would fix the rest of N186. But it restores load below any hold that ends during that outage, hours after the order.

## What the test tolerates

- [N186](bugs/n186-ended-hold-cancels-order.md), if an outage prevents the order's census.
- If the decided output is above a hold in the order's slot, and the hold ends before the fall to it is applied, the fall may continue to the order's value.
- It compares only the last applied output, not the time of each step.
