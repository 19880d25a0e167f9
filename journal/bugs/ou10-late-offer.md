# OU10: a slot misses its highest proposal on a busy host

- **Found by:** a model review of the journal. With host delays of up to 38 ms, the highest proposal won 97 of 100 slots ([cost model](../cost-model.md)).
- **Cause:** a collector sends its final offer at a deadline, and an offer that the host delays arrives after it.
- **Fixed part:** a proposal for one slot had got 200 in that case. It now gets 504 ([RE1](re1-one-slot-proposal-gets-200.md)).
  A standing proposal has its reply only once a decision covers it, and acts in a following slot.
- **Test:** `TestOneSlotProposalSucceedsOnlyIfItsSlotTakesItIntoAccount`.

## The limit

- **Run 1:** a site accepts a proposal, and its host then runs nothing for a time d from the cut-off.
- **Run 2:** the site has no proposal, or has crashed.

Until d has passed, every other controller receives the same. Run 2 must decide by some deadline, so for a longer d run 1 decides without the proposal.
An empty offer from every site in every slot would separate the first variant of run 2, but not the crash. A longer deadline only moves d, and delays every slot in which a site is silent.

A relay or a collector that its host delays is the same case: in run 2 it has crashed with the offer. So the two runs cover every offer that arrives after the deadline, and 504 is the true reply.
