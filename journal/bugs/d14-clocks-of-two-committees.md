# D14: early marks between two committees, or under fast drift

Fixed, but for drift beyond the assumption. A model review found it by reading: leases allow 4 ms between two frames, but frames of two committees need not share a clock, and both
are in use for 90 s after a change. A mark could then count out a controller whose lease has not ended.

It was not reproduced. 800 simulated runs with 21 controllers, clocks up to 24 ms apart, 0.1 ms links, a replaced committee and about 20 isolations each
had no early mark; half of them had one 40 ms link, to raise the action delay. The lease frame already extends to the controller's own clock and to the fastest timestamp, which hides most of the gap.

## The first two rules

60 simulated controllers, a new committee, and then a crash every 4 s. Each cell has the time for which outputs were valid, and for which they differed (one seed).

| Rule | 5 ms links | 25 ms | 100 ms |
|---|---|---|---|
| Before | 96.77%, 24 ms | 99.65%, 13 ms | 99.36%, 5 ms |
| Widen each old frame by the clock bound | 96.61%, 337 ms | 98.96%, 1,047 ms | 13.90%, 1 ms |
| Every holder allows 12 ms more, until 90 s after the change | 96.77%, 24 ms | 99.65%, 13 ms | 99.35%, 5 ms |

The first rule covers the whole bound, and passed the existing tests of committee changes. But controllers with old frames used timeout certificates later than the others, which split the
equipment, and on slow links the frame was too wide to mark at all. The second changes only leases, so all controllers still act together.

A change needs verified clocks from the new acceptors, and a clock is refuted beyond 12 ms plus the one-way delay. The holder's and the marker's frames each err by their own
one-way delay. So 16 ms suffice on symmetric links, unless the new acceptors' links were much slower at the check than afterwards.

That left differences from 17 ms to the clock bound.

## The fix: a handover of the time

Two lease frames must contain a majority of the same committee. Each frame now names its term, also in a probe reply, and a controller keeps its last frame of each term.

| Time since the new term's first slot | Every lease frame contains a frame of |
|---|---|
| Up to 10 s | The old committee. Acceptors renew their frames after 0.75 to 1.75 s, and the others after 3 to 7 s |
| 10 to 14.75 s, which exceeds the longest lease | Both |
| Later | The new committee |

A controller that has both frames pays only their real difference, and assumes nothing about it. A restarted one gets the old committee's frame in an acceptor's reply.
One that still lacks the required frame, because the acceptors have restarted too or it could not renew, widens its own by the clock bound.
That is the first rule above, but for few controllers. The fixed 12 ms are gone.

| Rejected, by reasoning | Why |
|---|---|
| Holders allow the whole bound for 90 s | It exceeds a lease's spare time on slow links |
| A controller without the required frame waits | A restart during a change would take up to 15 s |

**Tests:** `TestLeaseFramesOverlapAcrossAChangeOfTheCommittee` runs real synchronizers with clocks up to 38 ms apart, restarts, partitions and asymmetric delays. With a fixed 12 ms it fails on 18 of 40 seeds, and now on none of 600.
`TestLeasesEndEarlierOnlyWithoutAFrameOfThePreviousCommittee` checks the margins in whole engines.

**Cost:** one more renewal of each frame per change. Below are 60 simulated controllers with a new committee and a restart every 4 s, over 80 s (one seed).
Each cell has the time for which outputs were valid, and the longest for which any differed, valid or not.

| Rule | 5 ms links | 25 ms | 100 ms |
|---|---|---|---|
| The fixed 12 ms | 94.35%, 0.1 ms | 99.86%, 0.1 ms | 98.72%, 0.1 ms |
| The handover, but every restarted controller widens its frame | 94.35%, 19 ms | 99.85%, 58 ms | 98.23%, 15 s |
| **Acceptors also pass on the old frame** | 94.35%, 0.1 ms | 99.85%, 11 ms | 98.70%, 87 ms |

If all acceptors restart within those 15 s, the second row applies: on links of 100 ms, the frames are too wide to mark until the 15 s are over.

## What is left

- Drift far above 100 ppm. An isolated controller has only its own oscillator to end its lease, so some bound on drift must be assumed.
- A controller with only one of the frames assumes that the two majorities are within its own bound. The change has checked the new acceptors' bounds, which are wider if the old committee's links were slower.
