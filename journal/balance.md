# What absent sites shed

## Problem

The status added up the shares of all counted-out sites, and called the sum not taken. Equipment keeps its load while its controller is absent, so that was wrong in both directions.
A model tester saw 151 MW reported where 77 MW were missing, under a runbook that said to order more. After a release the sum was 0, although cut-off sites kept their load off.
The event report made the same mistake for stopped sites, and one of its tests asserted it: a site that was killed with a share of 40,000 kW counted as having taken nothing.

All of this needs one fact: the share that each absent site had at its last contact.

## Options

None but the last was built, so the costs are derived.

| Option | Cost | Result |
|---|---|---|
| Put each absent site's last output into the decided state or the roster | Bytes on every link, most of all in a storm | Rejected |
| Remember the output when a site leaves the marks | None | A restart forgets it, and storms cause restarts |
| **Search the controller's own history backwards** | No traffic and no new file. One page of 256 slots for a new absence; after a restart, the length of the absence, at a tenth of a core | Chosen |

A mark proves that a site holds a decision, not that it has applied it. So the search continues until the site has been in all marks of 2L+2 slots, and in at least three, and reports the lowest and highest share of those slots.
That margin allows for one lost verdict, and is an estimate, not a proof. Slots that the controller did not apply widen the range. A pending slot makes the result unknown, and the search is repeated at doubling intervals.

The first design called a rise after the last contact "not taken". That is false for a site that only cannot send, because unlisted controllers still apply marked slots.
Stopping them would make the status exact and the grid worse.

The event report has the sites' own journals, and uses the marks only for a site that it cannot read. Its worst case, a day of 1,000 sites with 30 absent and a change in every slot, takes 4.9 s
(one run of `go test ./internal/record -bench Balance`, on a busy AMD EPYC host).

## The limit

In one run, site X is destroyed, and the output then rises. In the other, only X's uplink fails, and it receives and applies the rise. No datagram from X reaches anybody in either, so every other controller has the same state,
and the shed load differs. Only maintenance is known, because a site in maintenance applies nothing.
