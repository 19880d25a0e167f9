# N818: the end of an outage shed a hold whose lowering was decided

- **Found by:** the simulated fault campaign, in 1 of 2,000 runs. One slot had 985,620 kW, and the specification allowed 964,138.
- **Cause:** the old disk, the block and the change of the committee were incidental. A site raised its hold in a suspended state, and lowered it in the first slot with a mark.
  After a lowering, the floor [waits for that slot's census](ou4-lowering-restores-nothing.md), so that a handover between two sites restores no load. The wait also kept the deferred part
  of the floor, which was above the output. The suspension ended during the wait, and the output rose to it.
- **Fix:** in a suspended state the wait keeps only the floor from before the suspension. The deferred part follows the lowering in its own slot (`updateKeptFloor`).
- **Cost:** if a second site takes over such a deferred rise and all its offers are lost, the rise waits for its census, up to one action delay.
- **Tests:** `TestDecidedLoweringEndsADeferredRise`, and the scenario `testdata/campaign/lowering-ends-a-deferred-rise.yaml`. It passes with its seed and the next 20.
