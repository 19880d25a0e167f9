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

A core site is therefore the active hub of at most one cell, and 7 core sites serve 193 edge sites as 5 cells. An edge site may send to any core site, so
fallbacks, clock probes and bypasses need no forwarding.

## Results

Each row is one run with 12 crashes of 2.5 s, at offsets from 0 to 165 ms, behind the lab's NAT. The large core has 60 sites for 180 edge sites,
and the small one 7 for 193. The output changes in every slot, or never. A fence is that of one edge site.

| Core, links | Dead at once | Fences, changing / steady | Outputs differ, longest, ms | Slowest action, ms |
|---|---|--:|--:|--:|
| Large, wired | The active hub | 0 / 0 | 0.1 | 172 |
| Small, wired | The active hub | 0 / 0 | 0.1 | 172 |
| Large, metered LTE | The active hub | 0 / 0 | 0.1 | 324 |
| Small, metered LTE | The active hub | 0 / 0 | 0.1 | 344 |
| Large, wired | Both hubs | 1 / 0 | 0.1 | 172 |
| Large, wired | Four candidates | 0 / 0 | 21 | 193 |
| Large, metered LTE | Both hubs | 81 / 4 | 264 | 578 |
| Small, metered LTE | Both hubs | 34 / 193 | 239 | 824 |

If both hubs die after they have forwarded a decision, no edge site sends a bypass, and no certifier can poll the cell. It then times out, and is unlisted for a slot.
With the small wired core, 1 of 248 steady slots took 161 ms.

**The small core's rows do not hold on other seeds.** Eight further runs of each, with only the active hub dead:

| Core, links | Runs in which outputs differ for over 5 ms | Longest, ms |
|---|--:|--:|
| Small, wired | 1 | 84 |
| Small, metered LTE | 7 | 27 to 62 |

There a cell exceeds `max_excluded`, and its hub is also a head, so the action certificate comes late.
On metered LTE, two lost datagrams on top of a crash have also fenced one edge site for 12 ms.

Two harsh scenarios with mass failures, on three seeds each:

| Cluster | Slots on time | Valid | Shedding, median / slowest, ms |
|---|--:|--:|--:|
| A bad day with edge sites | 97.0 to 100% on wired links | 99.98% or more | 395 / 579 |
| 1,000 core and 9,000 edge sites | 95.8 to 96.7% | 99.4 to 99.7% | 247 / 590 |

In the larger one, most late slots follow the mass failure. One is the first of a new epoch. In one run, outputs differed for 83 ms.

## What each change gains

The changes were measured in this order, each on top of the earlier ones.

| Change | Case | Before | After |
|---|---|--:|--:|
| Heads share the hubs in turn. The postal model had given the first head its children before the second got any | Share of 2,000 sites below one head of four | 73% | 25% |
| A slow edge site asks a third candidate at once | Fences, both hubs dead, steady LTE | 31 | 8 |
| The aggregator polls for missing bypasses, and all edge sites choose it by rank | Fences, both hubs dead, changing LTE | 158 | 77 |
| Metered edge sites omit early pulls of verdicts and all copies unless the output changes | Bytes per slot, an outage in every slot | 561 | 221 |
| A verdict that overtakes its decision causes no pull within the jitter, and single late edge sites add no spare time | Bytes per slot, quiet | 87 | 80 |
| A late certificate follows the verdict of a steady slot | Valid, an outage in every slot, worst of three seeds | 99.38% | 99.94% |
| One bypass starts the aggregator, and forwarded polls alternate between the hubs | An edge site without a path to its active hub | Fenced | Not fenced |
| The lease allows for the widest frame after a steady pull | Fences, active hub dead, steady LTE. It costs 9 ms of action time | 1 | 0 |
| That, and a head passes on a certificate for which it has waited | Outputs differ, active hub dead, small core, LTE, one seed | 60 ms | 0.1 ms |
| After five candidates, an edge site asks random core sites | 10,000 sites, a cell's first eight candidates dead: slowest shedding | 5,497 ms | 590 ms |
| [The schedule allows for the processors](gateway-cpus.md) | 2,000 sites with gateway processors: datagrams per slot | 18,241 | 9,172 |
| Copies where a repair has no margin, and rosters that share the decision's datagram | 10,000 such sites before the mass failure: slots on time | 43% | 100% |

## What failed

- **Steady slots despite changes of edge sites.** With an outage in every slot, a roster that only lists or unlists edge sites counted as steady, and edge sites requested no rounds.
  That took 220 bytes per slot instead of 217, and the median slot had depth 1 after 5.9 s instead of 0.8. Each round waits for a timeout, so the marks fell behind, and most slots stopped being steady anyway.
- **Lazy pulls of steady verdicts.** They saved nothing, and a lost verdict then disarmed its edge site: 99.91% valid in a quiet run.
- **Three bypasses before the first report,** as in the prototype. That keeps sums from overlapping after a lost datagram, but leaves one edge site without a path to its hub unlisted for good.
- **Asking all candidates in order.** One cell of 10,000 sites lost its first eight, and searched for 5 s.
- **An earlier repair of action certificates at hubs.** In the small core, outputs then differed for over 5 ms in 4 of 8 runs instead of 7 on LTE, but in 2 instead of 1 on wired links.
- **The first sender as the aggregator.** Jitter spread a cell's bypasses over three fallbacks.

## What stands in the way

**Bytes.** The goals were 75 per slot for a quiet LTE site, and 150 with an outage in every slot. `quiet-lte` takes 80. With 400 lossy sites, nearly every round needs a poll, and its certificate
reaches the heads 4 to 12 ms after the next decision. The verdict's own datagram then costs 8 bytes per slot. Holding it for the following decision would leave no time to repair it before the output is disarmed.
With outages it takes 217: a decision with a roster (68), a verdict (85) and an acknowledgement (65) in every slot. Only fewer rounds can reach 150, and those need a timeout certificate that marks more than its own slot.

**An edge site's work still grows with the cluster.** The search for the tree covers only the core, but each edge site keeps a position, and the times are derived for each.
`BenchmarkCells` has 1,000 core sites, on one server core:

| Step, ms | 2,000 sites | 10,000 sites | Runs |
|---|--:|--:|---|
| The shape of a rotation | 1.1 | 2.7 | In the background |
| The tree for 6% slow links | 1.6 | 6.9 | On the event loop |
| The patch for a few slow links | 0.5 | 0.9 | On the event loop |
| The layout of a roster | 0.02 | 0.1 | On the event loop |

One shared position for a cell would need one delay for all edge sites, and would fence a single slower one. It would not make [tree patches](tree-patches.md) needless either,
because a cluster of 10,000 core sites needs them.
