# Intersecting quorums for holds

This describes replica groups. [Site bounds](site-bounds.md) have replaced them.

## The problem

Model testers found about 20 ways to lose a confirmed hold, or to prevent every fall. Most had one cause: one replica could store a write while another stated the site.
Rosters were meant to show who had missed a write. Each of their gaps had been closed by another rule, and each such rule had its own gaps.

| Option | Result |
|---|---|
| One patch for each script | Leaves old disks, and any absence that no roster shows |
| A disk from before the last rise counts as empty | A search found that it loses a later, lower hold |
| Quorums in which two disks verify a copy | Few waits, but one old disk loses a hold (`BROKEN_TWO_DISKS_VERIFY`) |
| **Quorums in which three disks verify a copy** | Chosen: a fall that waits for an operator is better than load that is restored by mistake |

## The rules

1. A write is offered at once. It is **stored** once all members but one have synced it, in the group in force and in the pending one. The site's own disk may be the one, so a full disk there prevents no confirmation.
2. It is **confirmed** by a decision from the next two slots on which the site is neither blocked nor waived. With k = 1 the floor must also have reached it, beyond any earlier census, because a request on record never raises the floor.
3. A site that knows of a configuration, and has not fetched it, confirms nothing. An incoming replica can already have verified its copy.
4. A fall needs the verified site, or two verified replicas. A former copy is never stated.
5. A verification lasts until the process exits. It needs the verified site, two verified replicas, three intact disks, all members, or a later release. Those who prepared the addition of a site have verified its copies.
6. An acknowledgement counts for 1 s after the site has sent its record. A process queries other replicas only 1 s after its start; it asks the site, and the site asks them, at once. Both rest on a stamp that replies echo.
7. An unchanged rewrite inherits the confirmation of the write that it repeats. A proposal of one slot waits only if it ends a hold that the site knows of.

These avoided a wait where no confirmed hold can exist, until [the holders](holders.md) replaced them:

- With k = 1, rule 2 makes the floor cover every confirmed hold. So a copy whose process has seen a floor of 0 may be stated, although it verifies no other: it can still have an ended hold.
- With k = 1, a rise from 0 waives the groups that are absent. Waiving in every idle slot would add their list to every vote.
- A first start: three answers without any version verify a copy after a floor of 0, and two members without intact copies may state it.

`spec/quorums.pml` checks 1, 4, 5 and 6, and `spec/records.pml` the merging of records under them.

## What did not work

| Attempt | Result, simulated |
|---|---|
| Send each write to all three replicas, and acknowledge at once | When 1,000 sites write in every slot: 14,417 datagrams, against a bound of 11,640. On tiered links, shedding took 500 ms instead of 250 |
| Send to two | 13,806 datagrams |
| Two per slot from saved credit, acknowledgements included | 11,737. A test of narrow links failed on 4 of 40 seeds, and on none before |
| **The same, but only on ample links, and not while a site's writes outrun their confirmations** | At most 10,998. Three tests of tight links fail on 4 of 240 seeds, with and without the rule |
| Let the sites of an overloaded replica send in one of 8 slots | In a cluster grown from 7 to 500, even single writes missed the 0.8 s of a Modbus reply. They now only lose their bursts, unless their turns alone would fill the link |
| Confirm under a lease | Dropped on paper. A lease shows neither that the offer has arrived nor that the site knows of a pending group, and a site with a wrong clock has none |
| A checksum of the group in each acknowledgement, instead of rule 3 | Dropped while modelling: a replica that restarts forgets the pending group after it has answered the incoming one |

## Costs

All are simulated with 1,000 controllers and t = 30.

Time from a write's cut-off to its confirmation, as median and maximum, one seed. The wait for the cut-off adds up to 250 ms.

| Links | One site writes in each slot | 950 write at once |
|---|---|---|
| Reference | 169, 191 ms | 401, 671 ms |
| Reference, syncs of 30 ms | 237, 473 ms | 368, 717 ms |
| Tiered | 372, 417 ms | 377, 660 ms |
| Narrow | 197, 460 ms | 553, 755 ms |
| Cellular | 183, 904 ms | 413, 1,003 ms |

So when all sites write at once, some Modbus masters get exception 5, and repeat their writes.

Falls that need a `release`, with 30 random sites down for good and k = 1. Each row has 60 seeds, less those that killed the only proposer.

| Case | Simulated | Computed for cliques of four |
|---|---|---|
| They fail while load is shed | 3 of 58 | 2.4% |
| Then everyone else restarts | 40 of 58 | 75% |
| Both happen before load is shed | 0 of 58 | 0 |

With k above 1, the last row is like the second, because a lone hold leaves no trace in the floor.

The longest time from a request to shedding, in ms, for seeds 1 to 3. No run had a violation. The second column also has this release's other changes.

| Scenario | bdbd3e2 | With the rule |
|---|---|---|
| step, rise, restore, outage; step on tiered links | 250 in each | 250 in each |
| rise on tiered links | 250, 500, 250 | 250, 250, 500 |
| restore on tiered links | 500, 250, 250 | 500, 250, 250 |
| reroute | 500, 250, 500 | 250, 250, 250 |
| zone | 500, 500, 518 | 500, 500, 500 |
| hurricane | 1,803, 1,473, 1,500 | 1,750, 1,500, 1,500 |
| combined | 1,000, 1,500, 1,250 | 1,250, 1,250, 1,250 |

The busiest slot of step has about 1,000 more datagrams. The mean rises by at most 5%.

## Still open

- After `confirmation_count` is lowered to 1, an absent group's hold that never shed load is disregarded if the state omits the holders.
- The checker derives the groups of a later epoch from the roster at the request. In a real run it reads that roster a few milliseconds early, and the audit uses the absences at the switch.
