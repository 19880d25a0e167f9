# W6: an ended hold returned

- **Found by:** three model testers.
- **Symptom:** a later emergency's load stayed shed, held by a request that its source or a block had ended.
- **Cause:** a former replica stated its copy, which nothing updates. An unblock was forgotten at its site's first acknowledgement, or when a 33rd block needed its room.
- **Fix:** a former copy is never stated. An unblocked site sets a flag in its census until a write quorum has a record without the ended requests, and no unblock is forgotten meanwhile. The minimum age falls from an hour to a minute, and a block without room is refused.
- **Tests:** `TestFormerReplicaStatesNoEndedHold`, `TestUnblockIsForgottenOnlyOnceTheEndedHoldIsDeleted`, `TestBlockListIsBounded`; `commands/blocked_hold_returns`, `commands/forgotten_unblock_sheds_again` and both `former_replica_*` scripts in repro/.
- **Cost:** 32 unblocks of absent sites prevent another block until a release.
