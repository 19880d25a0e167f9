# Cells

All figures are simulated.

## The problem

The tree needed every site to reach every other. A site behind NAT can only answer on flows that it has opened, and cannot reach another such site at all.
Forwarding the existing tree through hubs works without faults, but the tree then cannot know that 48 sites share one hub: in a prototype with 2,500 sites,
ten crashes of hubs fenced edge sites 616 times, and outputs differed for 3.3 s.

## The decision

A cell is a relay position whose children are its edge sites. So offers, polls, reports, timeouts and the balancing of roles needed no second implementation.
[The reference](../docs/protocol/cells.md) has the rules.

| Option | Why not |
|---|---|
| Two fixed hubs, as in the prototype | With a quarter of the core down, 6% of the cells lose both (derived) |
| A cell as a role beside the hub's own position, like a head | One site could then serve several cells. But each collector, merger and load would need an instance per cell. A larger cell serves a small core as well |
| Edge sites as children of whichever position their hub has | Each failover would renumber the positions, and so rebuild the tree |
| Cells outside the tree, with a list of missing edge sites in each statement | The certifiers' polls and timeouts would exist twice |
| A hub that an edge site chooses and reports | That is state in the roster, and the edge sites of a cell could choose differently |
