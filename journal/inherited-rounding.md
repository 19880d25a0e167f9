# A restarted site and a raise of all sites (N560)

Rounding [no longer raises all sites](bugs/ou2-rounding-invents-holds.md), so the limit below and the second rule are gone.

When too many sites raise at once, rounding raises every listed site. A running site corrects that in the next census. A site that has
just restarted cannot: the bound looks like a hold of its previous process. It inherited every such raise up to its restart floor, which
is L+1 slots after its horizon read, unless a certificate had missed or named it first. Steady slots have a certificate only once a second.

## What orders the restart and the raise

A previous process can have confirmed a hold only from a decision that it has seen. So the site may drop a raise if a chain of messages
leads from its start to that raise's decision. A decision needs a proposal and a majority of votes, so there are two such chains.

| Chain | Rule |
|---|---|
| To the votes | Each answer to the horizon read states the acceptor's newest vote. If a majority had none after slot d, no later slot was decided, and the state of d covers every confirmed hold. The site fetches that decision, and inherits no more |
| To the proposal | Until that read is complete, the site's offers name it, and rounding omits it |

An acceptor states its own restart floor if that is higher than its vote, and nothing without a floor. Its earlier processes acted only up to
that floor (`horizon.pml`), and its present votes are in memory. So the first rule needs no further assumption about disks or clocks.
A next committee starts only after a majority is sealed, and a sealed acceptor states nothing.
The second rule only omits a raise. A write is protected once the site sees its bound, so omitting one too many delays a reply by a slot.

Simulated: 80 of 400 sites raise to 600 kW, and later fall to 300 kW. One idle site is killed, and starts 1 ms later. t is 30. Final output in kW:

| Start, relative to the cut-off of the raise | -700 ms | -600 to -200 | -100 to 0 | +10 | +40 and later |
|---|--:|--:|--:|--:|--:|
| Before | 300 | 600 | 600 | 600 | 600 |
| The first rule | 300 | 300 | 600 | | 600 |
| Both | | 300 | 300 | 300 | 600 |

The coordinators propose at about +40 ms. The second rule does not replace the first: an offer can be lost, and names at most 16 sites.

## What lost

| Option | Why |
|---|---|
| The site's disk states that it has no hold | A snapshot from before the write states the same. Not even a record of a clean stop helps, because another process can have run between the snapshot and its restore. A disk can prove that a hold was written, but never that none was |
| The start time, by the committee's clock and the uptime | One jump of that site's monotonic clock, or a step back of the committee's, loses a confirmed hold. Holds depend on neither today |
| The horizon minus L+1 | L can have fallen, and an acceptor with an old disk answers with an old horizon |
| Ignore each raise list that begins after d | Rounding removes from the base what the newest list covers, so that list can be the only record of an older hold |
| Use any state of slot d | A converted state omits the bounds up to the output, which the next slot restores. A test of that rule lost a hold of 450 kW |

## The limit

It remains if neither chain exists: the new process reaches neither the coordinators before they propose slot s, nor a majority before they vote.
In both runs, so many other sites write 600 kW in slot s that all are raised, and they later write 300 kW.

- **Run 1:** site X's master writes 600 kW too. X sees the decision of s, and replies. X crashes, and starts from a snapshot of its disk from before the write.
- **Run 2:** nobody writes at X. X crashes at the time of that snapshot, and starts with its own disk at the same time as in run 1.

The value of s is the same (`TestRoundedRaiseBeforeARestartIsInheritedUntilReleaseAbsent`), and so are X's disk and every later message. Only the relays that
rounded X's offer have seen a difference, and they store nothing; let them restart too. Run 1 must keep 600 kW, so run 2 does.

If X starts earlier in run 2, before the decision, its first datagrams are lost or late by the premise. Run 1 then has the same datagrams, and X's clocks
jump over the difference just after its start. Only that uptime could tell the runs apart, and trusting it would lose the hold in run 1.

An exact table would tell them apart. This is the accepted cost of rounding, the same as for a site that is down during the raise. The status names each such site.

We first counted a 17th starting site, which the offer has no room to name, as part of that limit. A model's review refuted that: coordinators can
see that the list is full. They now defer the raise of all sites then. By how much that delays the replies is not measured.
