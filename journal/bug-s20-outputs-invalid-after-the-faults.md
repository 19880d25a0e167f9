# S20: outputs are invalid for 1,250 ms, or a controller is disarmed

**Found by** the campaign, in 16 seeds. It is **partly fixed**; [stall-rules.md](stall-rules.md#what-is-left) lists the rest.

The exact 1,250 ms is no clue: the recovery check ends a run at the fifth invalid slot.

**Cause (5008610):** before it refuses a slot after a standing setpoint, a coordinator waits for offers as long as round 1 allows. That limit assumed a typical value, but this one had 132 bytes.
Round 1 timed out while the proposals were still being sent. The late slot then delayed the next certificate, so all outputs were invalid for one slot at the end of each request.

**Fix:** that wait ends earlier by the time that the longer value needs.

**Measured (simulated):** outputs were invalid in 15 of 300 slots before, and in none on 6 seeds after.

**Cost:** with a long value, a starved host has less time for its offer before the slot is refused. A refusal lowers no floor.

**Test:** `TestRefusalWithALongValueIsDecidedInItsFirstRound`.
