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

## Duplicate IDs

The old evidence was three returns from a second source to the first within two minutes. A router that changes its uplink every 3 s gives exactly that.
Now a return counts only if the two sources overlapped within 2 s, by their timestamps, or if the second has sent nothing but clock checks.
The second rule keeps the detection at acceptors of large clusters, which hear each process only now and then. There, a core site that keeps changing between two source addresses
still cannot be told from two processes; such a site should be an edge site, for which only the first rule applies.
The study proposed to exempt edge sites altogether. A cloned gateway image is a likely mistake, so they keep the detection.

## Assignment

The study allowed 8 datagrams per slot for each edge site at each of its hubs. Seven core sites for 193 edge sites would then need budgets of 664. A hub serves one cell at a time,
so its other cells count 3 each, and 469 suffice. These are allowances, not measurements.

The cells are stated in the cluster file, because a derived assignment would change with the build, and move running sites on every edit.

## Not built

Two sockets for two paths. A router or the routing table changes the uplink, and the socket listens on all addresses. The controller therefore cannot leave a path that fails
silently sooner than the router does.
