# N21: a bad block that failed slowly stopped all fetching

- **Found by** a model tester of the fixes for recovery.
- **Symptom:** with reads that failed after 50 ms, the block was never repaired, and 80 slots of a later cut stayed `pending`. The fixes of S11 and S12 caused this together.
- **Cause:** a read that timed out relied on the page cache for its next attempt, but errors are not cached. Its gap also kept the first place in the queue.
- **Fix:** an open segment remembers its unreadable blocks until they are written. A gap whose read times out waits for its next turn.
- **Tests:** `TestUnreadableBlockLosesOnlyItsSlotsAndIsRewritten`; repro/disks/slow_bad_sector_stops_catch_up.py.
- **Cost:** after a transient error, the block reads as missing until one of its slots is fetched.
