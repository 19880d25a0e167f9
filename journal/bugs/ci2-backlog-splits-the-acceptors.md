# CI2: the end of a backlog split the acceptors between two ballots

- **Found by** `TestRoundBoundHoldsWhenTheQuorumNeedsCellularAcceptors`, after other fixes had redrawn its seeds. At 55b1d67d it fails with 14 of 300 seeds.
- **Symptom:** a slot without a crashed coordinator took three rounds.
- **Cause:** every fourth slot stops waiting for its predecessor at a fixed time, unless the acceptor has voted in that. The cellular acceptors had promised the predecessor's round 2, and its proposal was still under way to them.
  They began a prepare phase, which only its coordinators joined. The others had voted, kept waiting, and accepted the prepared ballot. Neither ballot had a majority.
- **Fix:** an acceptor in round 2 of the predecessor waits until that round times out, also without a vote.
- **Test:** `TestSlotThatEndsABacklogWaitsForRound2OfThePreviousSlot`. The scenario now fails with none of 600 seeds. A wait of only two hops after the promise left 8.

**Cost,** derived: if that round fails, the backlog ends up to a round later. The mean of the scenario's slowest shed was 1.1 s with either wait.
