# D5: a slot of an earlier committee was never closed

- **Found by** the fault campaign (seed 9405552).
- **Symptom:** a reported slot was stored nowhere after a power cut. Five leaders asked two removed acceptors in every slot, without end.
- **Cause:** a removed acceptor with an empty disk never catches up, and only acceptors with a vote log answered. A member that lacked the term did not answer as a witness either.
- **Fix:** a controller without votes answers as a witness. The leader counts that as a lost reply if the sender was an acceptor. Such a reply promises nothing, so it needs no write.
- **Tests:** `TestRemovedAcceptorsWithEmptyDisksLetRecoveryCloseTheirSlots`, `recovery.pml`; the seed. Its scenario fails 9 of 20 other seeds on bdbd3e2, and now none.
- **Cost:** none.

Seed 9604005 had the same message for one controller of 889, on links far slower than declared. It was not traced. Recovery that has no quorum still repeats about every 5 s.
