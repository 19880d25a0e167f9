# Are the counts exact under faults?

## Problem

An outside checker's datagram totals differed from the reported ones in 647 of 24,131 cases. It assigned each datagram to the slot of its header's timestamp, which is a prediction.
The audit could not settle that. It compared only complete counts, no bytes, and across a fault only sums.

## Result

We gave that checker a packet capture with the kernel's send times, and applied both methods to the same runs: 76 clusters of 3 to 30 real processes of 1fb2fd03, with 825 faults and 222 changes of the configuration.
Of their 26,464 counts, 11,917 were incomplete, and were compared without their uncounted senders.

| A datagram's slot by | Counts whose datagrams or bytes differ |
|---|--:|
| Its header's timestamp | 402 |
| The kernel's send time | **0** |

So the checker was wrong. The audit's `counts-kernel` now makes the second comparison in every slot. In one pass through its steps on 25 controllers, 3,183 of 3,192 counts were equal.

The other 9 were in `wrong-clocks`, which that checker lacks. The four that we read differed by up to 4 datagrams, with opposite signs in adjacent slots. A site with a wrong clock follows its estimate of the committee's time, so its slot boundaries are not the host's.
The check therefore lets such a site count a datagram in an adjacent slot, and still compares the sum across the fault.

Calls and hops leave no trace in a capture, and were not compared.
