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

## Closing

Open slots are closed by plain Paxos over a range, with a quorum raised by each restarted replier. After a power cut that needs 64 of 67
acceptors, so with 30 down a reported decision stayed `pending`. A majority of equal votes is a decision whatever the other disks hold, so
the leader now announces those at once.
