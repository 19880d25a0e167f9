# A decision for a removed site crashed its sender

A campaign scenario that was being checked for another failure panicked with 2 of 20 seeds: `index out of range [-1]` in `Broadcast.repeatAction`.

**Cause:** `Layout.GetIndex` gives a controller without a position the last index, which was taken for a leaf. In a small cluster it can be a head without children, whose parent is -1.
The crash also needs a declared loss above 0.1%, and an action certificate of the previous slot.

**Fix:** `repeatAction` skips a head. No other caller in the stages follows the parent of a peer's position. All 20 seeds now pass, and no other run changes.

**Wrong first test:** it sent the decision to the occupant of a head, and passed without the fix, because an occupant's own position is never a head.

**Test:** `TestDecisionForARemovedControllerHasNoActionCertificateIfTheLastPositionIsAHead`.
