# SP10: `resume` lost a rise that the surviving sites had applied

- **Found by** a model tester of the documented limits.
- **Symptom:** after eight rises in 8 s, all sites lost power 1 s after they had applied 80,000 kW, and the acceptors lost their disks.
  `resume` gave a valid 70,000 kW.
- **Cause:** after four changes in a row, the checkpoint was synced only every 5 s, whatever the direction of the change.
- **Fix:** each rise of the output, the latch, the floor or the retained setpoint syncs it at once. Only falls share the burst, and a lost fall keeps load shed. That was [narrowed later](../syncs-per-change.md).
- **Tests:** `TestRiseIsLastingIfAHoldOrThePolicyKeepsIt`; repro/resume/resume_loses_hold_after_several_rises.py.
- **Cost,** derived: up to four syncs per second at every site while the output rises in every slot.
- **What remains:** a power cut before that sync completes, which is the [limit](../checkpoint.md) of any checkpoint.
