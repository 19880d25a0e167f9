# N50: a fall of the action delay ends the minimum hold early

Fixed. The engine was wrong, and the checker right. All figures are simulated.

A model developer found it in campaigns on new seeds, while comparing the [stall rules](../stall-rules.md) with bdbd3e2. Scenario 7200278 sheds too little load
with 2 of 30 seeds at bdbd3e2, and with 6 of 30 under the stall rules. `TestReducedCampaignFailuresPass` runs it as action-delay-falls-in-a-minimum-hold.

## Cause

`advanceOutput` in `shedding/restoration.go` allows a fall if the timers will have elapsed in the slot's own due slot, `s.slot+actionDelay`.
Later slots inherit the lower output. If the action delay L has fallen meanwhile, one of them is due first, and applies the fall early.

The scenario's minimum hold is 5 s, or 20 slots:

| Slot | L | Due in | Output, kW | |
|---|---|---|---|---|
| 98 | 6 | 104 | 605,290 | The rise, which must last until slot 124 |
| 114 | 10 | 124 | 517,952 | The fall is allowed. The slot is never applied |
| 115 | 6 | 121 | 518,071 | Continues slot 114, and is applied 3 slots, or 750 ms, early |

No request is lost, and the output is not below the demand. The two other failing seeds that were traced have the same pattern, with L falling from 10 to 3 and from 9 to 4.
By the code, the step interval has the same fault, and the error is at most 14 slots.

## Fix

Require that the timers have elapsed at the earliest boundary at which any slot can apply the fall:

- In `advanceOutput`, `dueSlot` is `s.slot+1`.
- In `convertLegacyEnd`, use `t.legacyEnd+1` for `t.legacyEnd+actionDelay`, so that a migrated timer ends in the same slot as before.
- Delete the unused parameter `actionDelay` from both, and from `startMissingTimers`.

Of the seeds 7200278 to 7200298, 3 fail without it and none with it, under the same checker. `spec/restoration.pml` was not compared with it.

By the code it costs nothing at L = 1. Otherwise the minimum hold and each step interval last up to L-1 slots longer.

## Options that were not tried

- Lower L by at most one in each slot, so that due slots never decrease. That keeps the timers exact, but affects every source of rosters, the initial ones included.
- Withhold the fall in `actuation`. A controller that has missed the slot of the fall would then have another output than its peers.
