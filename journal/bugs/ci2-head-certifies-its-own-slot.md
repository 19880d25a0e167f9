# CI2: a head certified its own slot (partly fixed)

- **Found by** a model that ran `TestOutputsStayEqualWhenScarceFastSitesAreCutOff` with other seeds.
- **Symptom:** after 27 of 94 fibre sites are cut off, one link is sent up to 239 datagrams on a budget of 160, in 8 of 22 simulated runs.
- **Cause:** the remaining sites both relay and take the rotating roles. The balancer gave a certifier only its load without faults, and did not count that the acknowledgements arrive in the anchor's slot, beside the heads' votes. 15% of the certifiers were heads of their anchor.
- **Fix:** in a ring of at least three times the roles and at most a quarter of the sites, the balancer reserves a quarter of the budget at a head and three quarters at a certifier, and counts the anchor's heads as loaded.
  Without the second condition, it also changed the roles of 40 equal sites, and one chain of crashes delayed the next two slots by 106 and 177 ms more.
- **Test:** `TestRemainingFastSitesAreNotHeadAndCertifierOfOneSlot`.
- **What is left (T2):** 8 of 44 runs, of 26 slots each, still exceed the budget, with up to 176 datagrams. That difference in the rate is not significant.
  A slot that changes the roster takes its heads and its certifiers from different rosters, so they can still coincide. A head with 32 cellular children also gets about 130 datagrams without any fault.
- **A second cause,** with the test's own seed: a certifier sent 96 polls in the slot after its anchor, and the heads that still lacked sites sent it 23 more reports. It was sent 165 datagrams.
  Such polls now leave two datagrams of the ingress to each of those heads (`TestPollsInALaterSlotLeaveIngressToTheHeadsThatStillReport`). The rate above predates that.

**Cost,** derived: none in datagrams. Polls beyond that reserve wait for the next slot. The roles rotate over fewer sites in such a ring.
