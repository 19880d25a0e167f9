# N217: a reply waited 3 s for the site's own failed disk

- **Found by** a model tester of the clients, on real processes. It is a remainder of [N52](n52-renewed-proposal-expires.md).
- **Symptom:** with a failed disk and one dead replica, a client that waits for each reply shed its second stage after 3.5 s.
- **Cause:** the site always counted itself towards a reachable write quorum.
- **Fix:** it does not while its last sync of the request records has failed, or has run for 2 s. Replies that already wait are then sent too. The tester's script now measures 0.7 s, as its control did. It is not kept, because it asserts a time.
- **The same mistake in reverse,** found by reading: without a reachable quorum, an unchanged rewrite got the short timeout, although it needs no replica. On slow links its decision comes after that. It now has the usual timeout.
- **Tests:** `TestReplyDoesNotWaitForAQuorumThatNeedsTheFaultyOwnDisk`, `TestUnchangedRewriteNeedsNoWriteQuorum`.
- **Cost,** by the rule: with a dead replica, a write whose own sync takes over 2 s gets 504 up to a second sooner.

## Replicas that have just failed

A model tester then crashed two replicas just before a write. Its reply waited 3 s, and so did the example relay's next stage: only the own disk could shorten a wait that had begun.
A waiting reply is now sent whenever no write quorum is likely. The tester's script measured 2.8 to 3 s before, and at most 0.75 s in one run after. The test is `TestWaitingReplyIsSentOnceItsReplicasAreKnownToBeDown`.

Cost, by the rule: if two replicas are unlisted for a moment, the write gets 504 at once, where it could have been confirmed within 3 s. While nothing is decided, no roster shows the failure, and the reply still waited over 2 s.
Without faults or loss, the rule ended no wait in 32 simulated cases: 1 or 24 writers, links of 5 to 90 ms, and budgets of 32 and 128.
