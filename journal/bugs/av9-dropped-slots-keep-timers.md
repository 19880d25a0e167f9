# AV9: a dropped slot kept its timers

- **Found by** a model's reading of the coordinator.
- **Symptom:** on the component, a quorum of late votes, `DropSlotsFrom` and an offer caused the panic `slot is announced, expected a quorum of equal votes`. It did not show in 53 changes of the committee on real processes.
- **Cause:** the timer of the dropped state ran on the new, empty state of the same slot.
- **Fix:** `DropSlotsFrom` cancels those slots' timers. The other components drop only inactive slots, which get no new state.
- **Test:** `TestTimerOfADroppedSlotAnnouncesNothing`.

**Cost,** derived: none.
