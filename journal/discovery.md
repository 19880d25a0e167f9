# Link discovery from existing traffic

All figures are simulated.

## The problem

A link test took 5 to 13 s to start and finish, measured the queue that the wrong schedule had caused, and dropped a delay or a rate within its dead band.
The roster had room for 160 links, and a restart withdrew a recorded slowdown.

## Options

| Question | Option | Result |
|---|---|---|
| Delay | One-way timestamps alone | Rejected on paper: a clock that is ahead passes as a slow link, which would widen its own bound |
| | Echo a late delay to its sender, and take the mean (chosen) | Free of offsets. It costs 2 or 3 bytes, only on late or slow links |
| Queues | Stamp the time of leaving the egress, and skip datagrams that arrive back to back | With typical instead of actual sizes, 64 kbit/s links recorded 2 to 22 ms that they did not have |
| Rate | The shortest gap, if 5 of 16 gaps have it in two batches in a row | Exact under a queue. Undeclared overhead makes it vary by a third with the datagram's size |
| | Only datagrams of typical size | Rates were never withdrawn. Removed |
| Whose link | Two different late peers, or one for four slots | With 333 of 1,000 congested, about 90 others blamed themselves. Four round trips on time now retract that |
| Retraction | After one round trip on time | Under heavy reordering, outputs were valid 54% to 60% of the time; with four, 96% to 99% |
| Votes on the rate | Acceptors and relays | In `tunnels` no majority formed, and 460 entries piled up. Only acceptors receive a burst in every slot |
| Roster | One set of controllers per distinct condition; on overflow, raise the slowdown of all links | About a byte per entry, and no slowdown is dropped |
| Churn | Adopt each request at once | On busy hosts, each new tree added delay. Now at most 8 changes in 32 slots, and improvements every 16 |
| Loss | Polls that brought the decision | Missed relays, which get a copy. Now a parent's missing decision, and silent children that a mark proves to be up |

Two cases leave no traffic to measure, and pull a decision instead: an unlisted controller, and one that has lost its roles for a low rate.

## Results

| Case | Target | Measured |
|---|---|---|
| A request from a site whose cellular link has just congested | 2 s | 750 ms on 6 seeds |
| A third of 1,000 links congest; the others keep 150 ms | From 2 s | From 2.5 to 2.75 s on 4 seeds. On two, one later slot was late for 1 and for 20 sites |
| `lossy-relay`: relays lose their role | 2 s | 5 of 12 within 2 s, and 9 within 3 s. A relay needs three silent children in three marked slots |
| `restart-erases-slowdown` | Nobody counted out | Met on 8 seeds |
| Slowest of 500 slots at seed 60413: `cellular`, `tunnels`, `narrow` | 150, 170, 280 ms | 200, 149, 335 ms. The causes of the misses were not traced |

## The two missed targets, later

| Case | Cause | Change | Before | After |
|---|---|---|---|---|
| A third of 1,000 links go to 60 + 30 ms | A relay sent a roster of 200 to 400 bytes to its slow leaves and their copies first. The next slot's roles waited for it | A long roster goes to the fast receivers first, and to slow leaves only from their parent | Slot 8 or 9 late on 3 of 6 seeds | None from slot 8 on 8 of 8 seeds. On a later engine, one site in slot 8 on 1 of 6 |
| `lossy-relay` | Slots that were marked late were skipped, and a missing decision counted only under an unchanged roster | Each marked slot counts, one slot sooner, and so does the parent | All relays within 2 s on 5 of 12 seeds | On 23 of 24; the other took 2.75 s |

A lossy site that is only a leaf becomes weak after 6 to 14 s. Rounding the first measurements of one event to a common delay shortened the roster, but gained nothing, and was dropped.
On 100 real processes under a load average of 60, no link got a slowdown in 160 slots. One acceptor was weak for the first 5 s; its reason was not read.

Three bugs kept a slow minority of acceptors, which a quorum needed, out of the roster. The median of the promises ignored them; a draft that was under way reverted
the slowdown of all links; and the first draft lowered it without naming them. Such a cluster now returns in 6 to 15 s.

## The resulting rules

| Figure | Evidence |
|---|---|
| Delay | Timestamps. A receiver echoes a delay that the declared links do not explain, and the mean of both directions is free of clock offsets. The host's own lateness is allowed for |
| Rate | The spacing of datagrams that arrive back to back. While the roster records a low rate for a controller, it requests a burst every 4 s |
| Loss | Decisions that did not come from the parent, and acknowledgements that did not reach a relay |

A link that is clearly slower than declared goes into the controller's acknowledgement, and from there into the roster. So do three times the
declared loss, a slow or failed disk, and a wrong clock. Such a controller is **weak**: it becomes a leaf, and the schedule, including L, allows for its link.
A slowdown that a majority measures is recorded once for all links, and so is the smallest one while the entries exceed a datagram. Both end when the links recover.
In a cluster of up to 400, rates below about 160 kbit/s stay single entries until 85% of the acceptors have them, so that the fast links keep the roles.

Each change makes every controller rebuild its tree. So only a new entry or a longer delay is recorded at once, up to 8 times in 8 s; the rest waits up to 4 s.
