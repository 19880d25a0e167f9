# Load groups

## The problem

A trial as a utility's engineer gave this as the first reason not to buy. A relay in North asked for 40 MW and got 14,
while South and East lost 26. South then asked for 25 MW, and nothing more was shed. One cluster for each area works,
but took a site from 0.66 to 13 GB a month for three, and the clusters counted the same load twice.

So the one decided state had to hold a level for each area, block and scheme. All figures below are simulated, on the
reference link.

## How the engine sees groups

| Option | Result |
|---|---|
| Each site compares only the levels of its own groups (the prototype) | Fewer invalid outputs outside an ordered group. But two valid outputs can differ, and once loads overlap, a site's share depends on groups that it is not in |
| A digest of the levels in each history record | Catch-up could keep an output valid. A record's cell has no free byte |
| **One comparable `model.Output`** | Chosen. Broadcast, certification and actuation compare outputs where they compared kW |

The cost of the choice: a record from catch-up counts as a change, and a controller that restarts while any group has a
level shows no output until it has applied a slot.

## Orders

The first design had one entry for each group: level, start and end. It cannot hold 60 MW for an hour on top of 40 MW
without an end, so the end of the second order would have undone the first. Nor can it hold two turns of one block, or
a relay's raise beside a timed order. A list of orders, whose highest counts, removes all three special cases. Orders
then commute, too.

## Commands

The existing commands are totally ordered, and a slot applies one. Two operators who order North and South in the same
slot would have got one refusal, and 20 orders would have taken 5 s. Receipts for many commands cost about 5 bytes each
for 6 s, and any cap on them would have been a cap on orders per second. So commands for groups are idempotent, and
the origin reads their outcome from the state. The price: the state names no author, so only the origin's audit log can.

## Size

The design asked for a state of 1,300 bytes. A test with the longest fields showed that a `StateReply` needs 122 more,
and only 1,369 fit. The limit is 1,240. Instead of admitting fewer orders while many sites have holds, the bounds of
the holds give way: rounding them up keeps load shed, whereas a refused order does not.

New bytes delay a decision at every hop. The time from the cut-off until all 1,000 sites have applied:

| Change | First encoding | Repeated fields omitted, records inside their orders |
|---|---|---|
| The grid-wide output, or one group | 174 ms | 174 ms |
| 20 relays at once, each with another level | 234 and 254 ms | 214, 214 and 234 ms |
| 20 operators at once, each with another level and end | 294 and 294 ms | 254 ms in three seeds |

With 20 orders at once, up to two slots miss the 150 ms, and the certificate names a later instant. All sites still
act within the 0.1 ms by which their clocks differ. A quiet slot takes 82.2 to 82.6 kB without groups, exactly as much
with 20 idle ones, and 82.1 to 84.1 kB with 20 levels. Five scenarios without groups kept their histories byte for byte.

At 2,500 sites in 250 groups, the grid and one group take 236 ms, 20 relays at once 256 ms, and one order for 28 further
groups 279 ms (one seed).

## Shares

Adding each share and capping the sum at the site's load is simple, but a grid-wide order then under-delivers by all of
its share in a block that is off. Dividing each order over the remaining loads is exact, but an order in North then
changes the grid's share in South even when nobody is at a limit. The division therefore is proportional first, and
moves only the excess. It is greedy: groups that overlap can have a shortfall that a flow algorithm would avoid. The
sites of each group still shed at least its level.

## What the campaign and the tests found

| Find | Runs | Fix |
|---|---|---|
| One slot applied a command, and then a newer opposite one for some of its groups. The origin saw no effect, and reported a refusal | with the next, 30 of 146 | A slot applies the newest command first. The origin reports a failure only if the records prove it |
| A scheduled order was not stored, because a standing one covered it. A partial release then lowered that, and the turn was lost | 19 of 250 | Only orders with the same start cover each other |
| A handover also kept the block that had started it, if that ended meanwhile | 5 of 2,000 | Only orders that had ended by its slot stay |
| A full disk with failing syncs lost the journal's entry of a level. The history showed equal kW, so the restart showed a share without the level | 1 of 2,000 | The start compares the history's levels too |
| An order from shadow mode that was still being offered became real in the first slot after it | Unit test | That slot counts as a release of all groups |
| With over 16 relays repeating their raises, the shared overflow record would have refused every delayed release | Reading | The record of a group's raises is part of its order, and never overflows |

After these fixes, 2,000 runs on new seeds kept every invariant of the groups: 105,503 confirmed commands and 2.7 million
levels, of which 63% had equal limits. Four of all 6,000 runs broke other promises, and are not traced. Three exceeded the
bounds on rounds or strides, two of them also without groups. In one, a stalled host dated an application 119 ms too early.

Of 18 deliberately broken variants, the campaign catches 15 within 13 seeds. It misses a checkpoint without orders, an
exchanged output without levels, and a decision from catch-up that counts as unchanged. Each of those has its own test.
At first all 18 seemed caught, but these three had only failed on a seed that the unchanged code failed too.

The first guess was that levels must freeze during a suspension, like the grid-wide output. They need not: no policy
latches them, so the newest marked slot is always right. Only raises are ignored then, because they have no end.

## Left out

The restoration policy does not slow a release or an end. An operator lowers a level in steps with several releases.
