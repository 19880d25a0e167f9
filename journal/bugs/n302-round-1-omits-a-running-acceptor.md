# N302: round 1 omits the unlisted acceptor that a quorum needs

- **Found by** the campaign, seed 82000052 (simulated).
- **Symptom:** round 3 with f=0, in a slot that is still decided after 124 ms.
- **Cause:** three of five acceptors are unlisted: one is dead, one has just restarted, and one runs in maintenance. The prepared ballot addressed a majority and one spare, which left out the last of them.
  The reproposal reached it under 1 ms after it had promised round 2.
- **Fix:** if the listed acceptors of a committee of up to 16 are no majority, the prepared ballot addresses all of it.
- **Cost:** in that state, a few more datagrams for each coordinator: 5 in a committee of 15. Larger committees still rely on the reproposal.
- **Tests:** `TestProposalAddressesAllUnlistedAcceptorsIfTheQuorumNeedsOne`. The scenario needs that race, so it failed with only 1 of seeds 1 to 100, and now with none.
