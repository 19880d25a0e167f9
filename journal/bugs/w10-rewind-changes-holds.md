# W10: a rewind undid a release, or revived a withdrawn hold

- **Found by:** a model tester of the operator's tools. Another found [N2](n2-rewind-loses-hold.md) and [N6](n6-rewind-restarts-expired-hold.md), which have the same cause.
- **Symptom:** after a rewind, the next emergency's load stayed shed, held by a request that a release or its source had ended.
- **Cause:** the state and the records moved differently. The state has only ages, so all of it moved back by the distance of the rewind, and a release landed before the holds that it had ended.
  The records had every later slot clamped to the rewind's, so a stale and a current copy got the same version, and merged into their union.
- **Fix:** `rewind apply` leaves the records alone. The state sums the distances of all rewinds, and a record stores the sum for which its slots hold. A controller that sees a higher sum moves every slot of the record by the difference.
- **Tests:** `TestRewindKeepsEachHoldAsItWas`, `TestRewindKeepsAReleaseFromBeforeTheClockJump`; `rewind/rewind_undoes_release` and `rewind/rewind_revives_withdrawn_hold` in repro/.
- **Cost:** by the encoding, about 9 bytes in every state after a rewind of 8 hours, for good.

| Option | Why not |
|---|---|
| Keep the original version as a tie-breaker | It orders two copies, but not a hold and a release that were both made under the wrong clock |
| Move the records offline | Each directory stopped in another slot, and only acceptors have a vote. The distance must be agreed |
| Move only the slots after the rewind's | A site that has missed several rewinds would need their whole list |

No slot moves before 1970. So a rewind by more than the time since then forgets a release from before the jump, and the order of the records from then. That can keep load shed until another release.
