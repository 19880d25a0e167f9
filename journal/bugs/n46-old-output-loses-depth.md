# N46: an old output showed `known_depth` 0

- **Found by** the black-box audit, check `status-fields`, in the step `disarmed-restoration`.
- **Symptom:** a disarmed controller reported depth 0 for its applied slot, once that was 32 s old.
- **Cause:** `Actuation.Read` took the depth only from the table of decisions, which holds 128 slots. A start also dropped the depth that was stored with the last output.
- **Fix:** the output keeps the depth of its last update, and starts with the stored one. No message or timer changes.
- **Tests:** `TestOutputKeepsItsDepthAfterItsSlotLeavesTheWindow`, `TestOutputFromBeforeTheStartKeepsItsStoredDepth`. Both fail without the fix.
- **Cost:** one assignment per update; not measured.

Reading the slot's stored record would also work, but puts a disk read into every read of an old output.
After a restart the depth is the one stored with the output, which can be below the slot's final depth.
The audit's step passed once with the fix, on 25 processes. That proves little: one of two runs without the fix had passed too, because the output must age for 32 s.
