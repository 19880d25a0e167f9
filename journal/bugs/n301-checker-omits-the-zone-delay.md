# N301: the checker's clock error omits the delay between zones

- **Found by** the campaign, seed 84006691 (simulated).
- **Symptom:** two valid outputs differ for the first 34 ms of a slot, and the checker allows 30.75 ms. **The engine is correct.**
- **Cause:** a process starts with a clock that is 34 ms behind, 30 ms away from the acceptors' zone. It is fenced until the roster records that delay. A round trip of 63 ms cannot reveal the offset,
  and the [guarantee](../../docs/guarantees.md#clocks) follows the link's bound. The checker's rule allows for the round trip of the real link too, but the records of the links omitted `zone_delay_ms`.
- **Fix:** `GetProfileLimits` includes that delay. The rule is the same, and a step that the process has seen still gets only 25 ms.
- **Cost:** the checker does not know which pairs cross a zone. A clock with an injected fault in the delayed zone gets the allowance even if most acceptors are in that zone too.
- **Tests:** three cases of `TestValidOutputsAreEqual`, of which two must be rejected, and `zone-delay-hides-a-clock-offset.yaml` in testdata/campaign. It failed with 20 of seeds 1 to 21, and now with none.
