# A schedule that follows the links

All figures are simulated, with 1,000 controllers, unless they say otherwise.

## The problem

9b27cf8 had one link for all, and leases and clock bounds of fixed lengths. One cellular site never became live. At 15 ms, outputs were valid 0.5% of the time.

## The choice

The tree is built greedily from each controller's link, so slow links become leaves and get the earliest sends. Every timeout, the action delay and the
lease length derive from that tree. A controller measures its own link with a train of replies, and reports a slowdown in its acknowledgements.
The roster carries it, so that everyone changes the schedule in the same slot.

Leases are in the committee's time, and each controller errs by the width of its own clock frame. One agreed error bound was rejected: the slowest link would
have set it for everyone.

## Measurements that feed on themselves

Most failures were one kind: a queue passed as a slow link, and the answer to it lengthened the queue.

| Symptom | Cause | Fix |
|---|---|---|
| 256 kbit/s: 457 link tests per slot | Every controller took a decision that was announced late for its own slow link | Judge only the last hop, by the datagram's timestamp |
| 128 kbit/s: nobody live | The acceptors' reads queued behind each other. The false delay switched every slot to a gathered ballot, whose votes are always late on a narrow link | Allow for a queue. Gather in every slot only where that is the shorter cycle |
| 128 kbit/s: 300 clocks never verified | A burst of five probes took 25 ms, and widened the frames | Bound a burst by time |
| 128 kbit/s: decisions 18 s late after a mass kill | The same link tests, and lists of uncounted controllers that made each verdict 142 bytes | Drop totals that would delay the broadcast by more than 20 ms. The slowest of 160 slots then took 717 ms |
| 128 kbit/s: slots 3 s late at the start | A late decision started a chain of prepared ballots, which gained 80 ms per slot | No prepared ballot for a stale slot |
| 100 ms: nobody live | Each promise left before the previous slot's vote, and made it late | Promise after that vote |
| Real, 30 controllers: an action delay of 15 slots, 20 s after three links were repaired | 80 ms were measured as up to 255 ms, behind the queue that the old schedule caused | Cap one link's delay, repeat a changed measurement, and measure when decisions come early. It then peaked at 5 |
| Real: a cold start of 30 s instead of 3 | Acceptors kept the wide frames that they had read while 1,000 processes were spawned | Repeat such a read, with backoff |
| Real, `cellular`: 7.5 cores, against 4.65 for the storm | Jitter spread a test's replies, which passed as a lower rate. Each change made every process rebuild the tree | Ignore a spacing that jitter explains. Simulated: 6 changes in 200 slots instead of 51 |

An earlier collapse on `narrow` had the same shape. One late slot made the next one gather, whose promises superseded the late slot's votes, and so on for good.
Acceptors now hold their promise while the previous slot is late. Early loss flags were false too: they counted any poll as a loss, and now count only one that brings the decision.

## A controller that returns

At 50 ms the action delay is 5 slots, and each crash leaves about 3 slots without a certificate. A restarted controller kept its old output for 2 s, because it
could use only verdicts of slots that it had seen decided. It now pulls the decisions that a verdict names. Differing outputs fell from 24% of the time to between 4% and 8%.

The rest is a controller that returns while no certificate is in force. Two fixes were rejected:

- **Copying a peer's output.** The controller would act on a slot that it has not marked.
- **A later expiry for certificates.** A lease may start only after the expiry, so every restart would take longer. Scaling both with the action delay is unsafe while that delay falls.

Next to try: unlist a crashed controller in the verdict instead of a later roster, which would shorten the gap itself.
