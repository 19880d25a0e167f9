# D14: early marks between two committees, or under fast drift

Partly fixed. A model review found it by reading: leases allow 4 ms between two frames, but frames of two committees need not share a clock, and both
are in use for 90 s after a change. A mark could then count out a controller whose lease has not ended.

It was not reproduced. 800 simulated runs with 21 controllers, clocks up to 24 ms apart, 0.1 ms links, a replaced committee and about 20 isolations each
had no early mark; half of them had one 40 ms link, to raise the action delay. The lease frame already extends to the controller's own clock and to the fastest timestamp, which hides most of the gap.

## Options

60 simulated controllers, a new committee, and then a crash every 4 s. Each cell has the time for which outputs were valid, and for which they differed (one seed).

| Rule | 5 ms links | 25 ms | 100 ms |
|---|---|---|---|
| Before | 96.77%, 24 ms | 99.65%, 13 ms | 99.36%, 5 ms |
| Widen each old frame by the clock bound | 96.61%, 337 ms | 98.96%, 1,047 ms | 13.90%, 1 ms |
| **Every holder allows 12 ms more, until 90 s after the change** | 96.77%, 24 ms | 99.65%, 13 ms | 99.35%, 5 ms |

The first rule covers the whole bound, and passed the existing tests of committee changes. But controllers with old frames used timeout certificates later than the others, which split the
equipment, and on slow links the frame was too wide to mark at all. The second changes only leases, so all controllers still act together.

A change needs verified clocks from the new acceptors, and a clock is refuted beyond 12 ms plus the one-way delay. The holder's and the marker's frames each err by their own
one-way delay. So 16 ms suffice on symmetric links, unless the new acceptors' links were much slower at the check than afterwards.

Test: `TestLeasesEndEarlierWhileFramesOfTwoCommitteesAreInUse`. It checks the margin, and not a mark.

## What is left

- A difference of 16 ms up to the clock bound, which only asymmetric or changing delays let through.
  `TestKnownIssueLeaseOverlapsACertificateOfAnotherCommittee` gives the lease code such a frame: the lease overlaps the certificate at 17 and 38 ms, and not at 16 ms. No cluster has shown it.
- Drift far above 100 ppm. An isolated controller has only its own oscillator to end its lease, so some bound on drift must be assumed. Nothing was changed.
