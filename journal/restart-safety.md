# Restart safety and the clock

## Problem

A controller that restarts may have an old or empty disk, and cannot tell. A coordinator that proposes twice in one ballot, or an acceptor
that forgets a promise, splits a slot. 1,000 controllers may restart at once, and must be back in 2 s within 128 datagrams per link.

## The horizon

| Option | Verdict |
|---|---|
| Trust the own disk | Splits with one old disk |
| Wait until the clock has passed the open slots | Splits if the clocks went back, as after a power cut |
| A separate protocol that advances a horizon | An all-to-all exchange in the committee, 66 datagrams per link each time |
| Store the horizon with each vote | Free: a decision proves that a quorum stored it. **Chosen**, with the two above as further guards |

After an outage, acceptors send reports that bind them to nothing, and a coordinator with a quorum of them announces the horizon. That
costs one round, and reuses the rotation. These reports store the slot itself, not the slot plus the lead: otherwise the first acceptors back
would push the floor of all later ones a second ahead.

We first read the horizon from a majority plus one for each recovering replier. Spin split a slot with one lost disk, because a replier
stops being "recovering" too early. The read now always takes all but t.

Each controller reading for itself would send 67,000 probes after a power cut. So only acceptors read, and each serves about 14 others from
probes sent after their request arrived.

## The clock

The same probes verify the clock. Keeping the result as an interval on the monotonic clock gives three things at once: steps are noticed
at the next read, a step that is undone needs no new probe, and a controller with a wrong clock can still follow the schedule. The
blackout scenario steps 100 clocks, more than may be excluded, and marks go on.

The bound of 39 ms is two round trips' uncertainty, drift and 12 ms of skew. A tighter one would have to assume symmetric delays.

What we got wrong:

- An acceptor was content with any interval that verified its own clock. Its dependents add their own round trip, which is
  our explanation of one real run in which marks were up to 8 s late. Acceptors now keep a hop in reserve.
- An oscillator that drifts by 1.3% moves both clocks, and went unnoticed until the next survey, 96 ms off. Three implausible timestamps on decisions now
  start a survey.
- An unverified acceptor restarted its read in every slot. At 30 probes per slot it never reached 36 replies.
- With 30 acceptors dead, most probes went to them, and a restart of everyone took 2.5 s. Silent members are now probed last.

## A restart of everyone with t acceptors down

Simulated: 970 controllers start over 0.8 s, and 30 acceptors stay down. Times count from the last start, on 12 seeds unless noted.
At first the acceptors had read the horizon after 0.25 s (median), and the first decision came after 0.7 to 1.0 s. The last other controller
had its floor after 1.4 to 1.7 s: it asked one random acceptor per slot, 45% of them were dead, and the worst of 933 needs about nine tries.
Its restart delay began only then, and added 0.55 s.

| Change, each on top of the last | Last live, s | Last mark, s |
|---|---|---|
| None | 1.94 to 2.30 | 1.69 to 2.08 |
| An acceptor confirms a probe at once. An unconfirmed probe moves on after 34 ms, four times per slot | 1.46 to 2.07 | 1.57 to 1.83 |
| The restart delay and the clock guard count from the start | 1.14 to 2.19 | 1.56 to 1.77 |
| The confirmation carries the clock, so the controller acknowledges and stays listed. Silent members are probed only if needed | 1.00 to 1.32 | 1.41 to 1.71 |
| Probes to silent members are spread over the slot. **Chosen** | 0.70 to 1.24 | 1.31 to 1.71 |
| Rejected: also refresh the samples for the newest waiter while the read waits | 1.04 to 1.33 | 1.33 to 1.65 |

On 30 seeds, the later of the two had a median of 2.05 s and a maximum of 2.32 s before, and 1.43 s and 1.71 s after. With 2% loss the maximum fell
from 3.19 to 2.07 s. The busiest ingress had 94 datagrams, against 105. [The audit](audit.md#restart-with-t-acceptors-down) has the figures of real processes.

Counting from the start is safe because both rules only have to cover what an earlier run did, and that ended before the start. The start is
the first verified reading minus the uptime, less 100 ppm. `horizon.pml` already takes the clock guard at the restart, and `leases.pml` allows a reading at that instant.

Not done:

- Serving a floor from samples that are older than the probe but newer than the sender's start. The horizon read would then depend on clock rates.
- A lease before the floor. The controller would be live for over a second while it cannot coordinate.
- The first mark still takes three slots after the first decision: that slot is late, the next wave makes the dead suspect, and the third unlists them.
  Skipping a step would count out a controller that only paused.

The cost: with 34 to 36 acceptors up, a restarted controller is listed although it has no floor, and its turns as a coordinator count as crashes.
Above about 2,100 controllers the committee has no budget for the search. 4,000 that restart together are live after 2.75 s (3.51 s before; one seed).

## Closing

Open slots are closed by plain Paxos over a range, with a quorum raised by each restarted replier. After a power cut that needs 64 of 67
acceptors, so with 30 down a reported decision stayed `pending`. A majority of equal votes is a decision whatever the other disks hold, so
the leader now announces those at once.

Each isolated open slot needs its own attempt, and one starts every six slots. A minute on links of 64 kbit/s left so many that they were still being closed 90 s later (2 of 29,099 runs).
A pause of two slots fixed both, but was not kept: two other scenarios then failed on 3 of 24 seeds instead of none, two of those by the cost bound. One attempt for many gaps is the next thing to try.

Four later runs with an incomplete history had another cause. On undeclared links of 100 ms every decision came two slots late, so the newest gap was always new and
took every fetch. No older gap was fetched or recovered for 90 s. Gaps now take turns.
