# N572: three coordinators proposed three values in every round

- **Found by** the fault campaign, seed 7300359. All runs here are simulated.
- **Symptom:** one of 3 sites restarts while the two others pause. After their return, no slot is decided for 3 s, although every datagram arrives.
- **Cause:** a coordinator computes a value from its own roster and certificates. The restarted site had no roster, and the two others had paused after different certificates.
  Only a decision aligns those, and a vote needs two equal proposals. The stall ended when the restarted site's first 4 s were over, and it chose another initial roster.
  Earlier fixes had removed single differences, such as that of coordinators without the predecessor's roster.
- **Fix:** an acceptor that has three different proposals of one gathered ballot passes the highest on in its next promise, as it already did for the prepared ballot. That covers any cause of a difference.
- **Safety:** each such proposal follows a quorum of promises for its slot, exactly as a value that one acceptor has accepted. A reported vote still takes precedence, so the choice among ballots is unchanged.
  `chain.pml` lets a promise pass on any earlier proposal of its slot, and fails if that overrides a vote.
- **Not chosen:** passing on any unmatched proposal. One from a coordinator that crashes while it sends reaches only some acceptors, and would divide the next round too.
- **Measured:** 11 of 40 seeds broke the round bound before, and none after.
- **Cost:** none without a split. A slot whose first proposals split still takes a third round, and omits offers that only its later rounds collect.
- **Tests:** `TestCoordinatorsWithThreeDifferentValuesConverge`, `TestSplitProposalNeedsThreeDifferentValuesOfOneGatheredBallot`.
