# N224: a replaced disk prevented every fall

- **Found by:** a model tester of a fix of [H1](h1-replica-that-missed-a-write.md), which had caused it.
- **Symptom:** three sites had unconfirmed holds, and one got a new disk. With all sites running and all holds ended, no load was restored.
- **Cause:** that site stated its record as stale for good. Its write's bound was unknown, or became so in a later event.
- **Fix:** it publishes once the bound has expired, or is unknown and all replicas have answered.
- **Test:** `TestLostWriteWithoutACurrentBoundPreventsNoFall`.
- **Cost:** with an unknown bound, an unconfirmed hold that no disk has is lost, as before that fix.
