# A faster and cheaper slot

All figures are simulated, with 1,000 controllers on the reference link. The designs that lost, with their switches
(`first_round_coordinators`, `copy_decisions`) and the ten repair mechanisms, are at 9b27cf8.

## The problem

At 9b27cf8 the storm took 116.7 ms at p50 and 129.2 ms at p99.9, with 3,980 datagrams (1,000 slots). Real hosts used up the 21 ms that were left.
A fault-free slot took 86 ms, so most of the gap was repair. The tree was drawn anew in each slot, which no mixed network could follow.

## The choice

One tree stays for 1,024 slots. Up to eight rotating heads each receive the votes and start one part of the broadcast, which saves a hop.
Five coordinators propose to 39 acceptors instead of 67. One rule repairs: ask two peers when an item is overdue.

## What each part gains

Each part was switched off alone at bed257b, by a temporary patch. One run each: 400 slots, seed 42001. So the slowest slot and
the costliest one are single samples, and both belong to the kill of 27 controllers in slot 8.

| Storm | p50 | p99 | Slowest | Action p50 | Datagrams, mean and costliest |
|---|---|---|---|---|---|
| As built | 97.0 | 105.5 | 112.0 | 250 | 3,925 and 10,105 |
| 3 heads instead of 8 | 107.2 | 115.6 | 124.9 | 500 | 3,672 and 8,183 |
| Proposals to all 67 acceptors | 96.1 | 105.7 | 106.0 | 250 | 4,704 and 5,813 |
| 3 coordinators instead of 5 | 95.6 | 105.2 | 111.4 | 250 | 3,825 and 7,471 |
| No second feed for relays | 97.3 | 105.9 | 112.0 | 250 | 3,830 and 8,109 |
| No polls by parents | 104.0 | 106.0 | 112.0 | 250 | 3,919 and 9,727 |
| No pulls | 99.3 | 17,189 | never | never | 4,852 and 9,883 |

- The heads are the gain: 10 ms, and the action delay of one slot.
- The 39 acceptors save 780 datagrams in every slot. They cost the slots after a mass kill an endorsement, and with it the costliest slot.
- Five coordinators gain nothing here. They are for two deaths in one round, which this storm lacks.
- The second feed gains nothing measurable here either, for 95 datagrams. It is meant to keep a dead relay from making its whole subtree pull,
  and is the first candidate for removal once the mixed networks have been measured without it.

On the quiet day, steady slots take 2,676 datagrams instead of 3,911. Their p99 is 125 ms instead of 106, because only three heads get the votes, and the verdict
rides with the decision. So they are used only where the schedule has that slack.

## What went wrong on the way

- **Certifiers that also coordinated the next slot** received acknowledgements and offers at once, and both were late. They are now disjoint.
- **Long values.** With many holds, the output state filled every proposal, vote and decision. They now carry the offer and a checksum, and each receiver derives the state.
- **A second verdict had no repair.** A head sent "none" at its deadline, and the certificate just after it. A controller that lost the second datagram saw no gap, and kept
  the old output until the next certificate. At 256 kbit/s, outputs differed for 3,879 ms of 160 slots. The deadline had left out the certifier's own burst. With that
  added, and a second verdict sent twice: 53 ms of 400 slots.
- **Three broadcasts in one slot.** With an action delay of 2, a late verdict, a decision and an early verdict can share a slot. On `cellular`, half of a
  broadcast was withheld by the budget. The first guess was the loss on the cellular links, and the flag `FollowsCertificate` that answers it did not help.
  The withheld sends now leave at the next boundary: from 1,982 ms of differing outputs in 1,200 slots to 592 ms.
- **A burst of loss at a head** took the copies of all three certifiers. A head now also takes the certificate that reaches it as a leaf.
- **A subscription with a dead peer** cost four round trips: 179 ms in 2 of 8 mass kills, on a link 1 ms slower than declared. One more pull after 1.5 round trips made it 141 ms at most.
- **One lost acknowledgement unlisted a relay** on links of 15 ms and more. Letting every draft wait for the certifier's poll fixed it, but added a slot without a
  certificate to each crash: at 50 ms, action p50 went from 1,250 to 1,500 ms. Now only a relay's silence needs that poll.
- **Real 64 kbit/s sites were unlisted after one lost datagram**, 27 times in 400 slots on ten machines. Their answers to five polls queued, and the draft left before the first arrived.
  The draft now allows for the slowest hop. A draft that was postponed also escaped the other certifiers' contradiction, which went to an earlier slot's coordinators.

## Not reached

- **Quiet, 2,450 datagrams.** About 2,000 are the decision and the acknowledgement of each controller, and 195 the proposals. Standing proposers repeat 153 offers. Leaving those out
  would miss the highest proposal in the slot in which the leader lowers its own. Sending an offer with the previous acknowledgement would save them, and is untried.
- **Calls.** A calm slot takes about 3,700 instead of 2,609, for 110 more datagrams. The verdict is a call of its own.
- **448 kbit/s.** The median is 134 ms, and about 8% of the slots miss. In the slots that were traced, a changed roster lengthened the broadcast.

## Counts

A controller states its count of a slot in its acknowledgement of the next. One that crashes in between was healthy in the slot, and its count is lost. The storm has one such
crash in about 14 slots, so 93% of its slots are counted over all healthy controllers, and about 99% over the survivors. Two ways to 99% were rejected.
Counting at the receivers would miss the lost datagrams. Storing the count before each send would put the disk on the critical path.
