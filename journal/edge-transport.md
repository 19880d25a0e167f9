# Reaching edge sites

## Problem

Every site had to reach every other at a fixed address. In ten minutes of the storm, the median site met 903 of its 999 peers. Behind the kernel's NAT,
0 of 16 such sites became live. [Cells](cells.md) give an edge site two fixed peers for the slot's messages. This entry is about the rest: how any other datagram
reaches it, and how the core knows its address.

## Routes

| Option | For | Against |
|---|---|---|
| Forward everything outside the engine, as the prototype did | No change to the engine | 257 violations of the exact counts on real processes, and no budget |
| Forward in the engine, in both directions, through the site's own hubs | An edge site has two flows | Up to two hubs per datagram. Clock probes take a further hop, which in the prototype widened the lease margin from 36 to 42 ms, and from 88 to 110 ms on LTE. A site whose hubs are dead cannot even ask for others |
| **An edge site sends directly to any core site; only datagrams without a flow are forwarded** | One hub at most. Probes, pulls and inhibit requests need none. No component knows about routes | The firewall must admit edge sites to the whole core, and NAT holds a mapping for each acceptor that was asked |

The firewall had to admit the whole core anyway, once any core site could replace a hub. That decided it.

A core site that is no hub uses a flow for only 2 s. It is not told of a new address, so a longer time would send into a dead mapping while a hub knows better.

## Addresses

The table is in the engine and not in the node, so that the simulator runs the same code against ports that change.

- **The last authentic datagram moves the address** (the prototype). A probe is accepted at any age, so a recorded one could move it at will.
- **Probes move it only while the site is unlisted** (the study). That still lets a replay keep a returning site out.
- **Chosen:** only the newest fresh datagram moves it. A stale probe gets its own answer at its own source, and changes nothing else.

An edge site cannot see that its NAT address has changed. Its pull repairs both hubs, but an acknowledgement only the active one, and the standby's copies then go nowhere for up to 12 s.
A keepalive after each pull would cost bytes on every loss. So the hub that sees the change says so, and the site tells the other one.

## What the tests found

| Test | Failure | Cause and fix |
|---|---|---|
| 200 real processes, 80 of them behind the kernel's NAT | 6 and then 1 site fenced when the fibre returned | Linux drops the datagram with which masquerading notices another interface, and the mapping with it. If that is the acknowledgement of a steady slot, no poll arrives, and the draft unlisted the site 30 ms before its next pull. The simulator had missed it, because its address change lost nothing. With such a loss, 22 of 90 changes fenced a site in the worst of 8 runs. Now a draft waits for an edge site's timeout: 0 in 12 runs, that one included, and 0 on the real processes. Our first guess, the delay of the kernel's carrier detection, was at most part of it |
| One path to the active hub blocked | Served by the standby for 24 s, and then fenced | Once its flow had expired, the active hub forwarded through the standby, which we had meant for a restarted hub. The site took the hub for reachable, and answered on the blocked path. The active hub no longer forwards; a pull restores its flow anyway |
| The same | The status blamed loss for some seconds | The loss meter was faster than three unanswered keepalives. It now discards its evidence once the active hub has been silent for 1 s |
| The campaign, 2 of its first 70 runs | An added edge site stayed fenced for good, and reported wrong counts | It had bound a roster to its own cluster file, and converted the next epoch's first roster from that. The code is not particular to edge sites, but we saw it only there |

## Costs

Simulated: 80 metered LTE edge sites and 20 core sites, 1,200 quiet slots, one seed. An edge site takes 82 bytes per slot, of which keepalives are 1.0 and forwarded datagrams 0.5.
Keepalives are few because acknowledgements and pulls count as such.

Real: 60 processes with emulated links, 95 address changes and 5 crashes of hubs in 200 slots. The counts were exact over the survivors in every slot, no link exceeded its budget,
and outputs differed for at most 2.3 ms. `repro/edge/shedding_behind_nat.py --size=200` passed with no fence, in one run after the fixes above.

## Duplicate IDs

The old evidence was three returns from a second source to the first within two minutes. A router that changes its uplink every 3 s gives exactly that.
Now a return counts only if the two sources overlapped within 2 s, by their timestamps, or if the second has sent nothing but clock checks.
The second rule keeps the detection at acceptors of large clusters, which hear each process only now and then. There, a core site that keeps changing between two source addresses
still cannot be told from two processes; such a site should be an edge site, for which only the first rule applies.
The study proposed to exempt edge sites altogether. A cloned gateway image is a likely mistake, so they keep the detection.

## Assignment

The study allowed 8 datagrams per slot for each edge site at each of its hubs. Seven core sites for 193 edge sites in five cells would then need budgets of 664. A hub serves one cell at a time,
so its other cells count 3 each, and 469 suffice. These are allowances, not measurements.

The cells are stated in the cluster file, because a derived assignment would change with the build, and move running sites on every edit.

## Not built

Two sockets for two paths. A router or the routing table changes the uplink, and the socket listens on all addresses. The controller therefore cannot leave a path that fails
silently sooner than the router does.
