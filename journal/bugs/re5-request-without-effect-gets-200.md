# RE5: an order that nobody applied, and a blocked site's proposal, get 200

- **Found by:** a model tester of the record of requests, on real processes.

| Trigger | Cause | Fix |
|---|---|---|
| An additive order ends during an outage | The output was compared with the order's value alone, which a hold exceeded | The controller must have shown the output of a slot that contains the order |
| The event report of that order, or of a proposal beside it | The same comparison | The output must cover the sum |
| A site misses its block or a release, and accepts a proposal | The command confirmed every write that it ended | It confirms only protected writes. The others get 504 |

- **Cost:** a rise in the slot of a release gets 504 or a fieldbus exception, where it had a normal reply.
- **Tests:** `TestCommandDoesNotConfirmAWriteThatItEndsBeforeAnyEffect`, `TestAdditiveOrderAndProposalsDoNotStandInForEachOther`,
  `repro/commands/additive_order_confirmed_unapplied.py`, `repro/holds/blocked_site_confirms_proposal.py`.
