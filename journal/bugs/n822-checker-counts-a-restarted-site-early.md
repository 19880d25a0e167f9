# N822: the checker counts a restarted site during a stall

- **Found by** CI, in one seed of `certificates-behind-a-one-way-partition.yaml`, after a change had moved the draws. All runs are simulated.
- **Symptom:** after a stall of 10 s, the output rose to 899,299 kW for seven slots, and the checker reported promise 2.
- **Cause:** the last slot before the stall had decided that hold. Its site then restarted, and the client wrote a lower value, which no decision recorded.
  A restarted site learns what it inherits only from a decision above its restart floor, so the first censuses did not count it, and its hold was shed.
  That is a [stated limit](../../docs/policy.md): the site had restarted before any decision recorded the end. The specification counted the site from its client's write on.
- **Fix:** it counts a restarted site with a bound only from the first slot with an output, or after 10 s without a fault.
- **Not attempted:** letting the site state its rewritten sources before that decision, or prolonging the suspension until it is counted. Either would narrow the limit.
- **Cost:** none in the product. The specification is unchanged wherever slots have an output.
- **Test:** `TestReducedCampaignFailuresPass/certificates-behind-a-one-way-partition/seed+2`, which fails without the fix. `TestRestartedSiteMustEndItsBoundAfterItsFirstDecision` shows that the allowance ends.
