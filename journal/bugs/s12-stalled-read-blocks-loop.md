# S12: a stalled read of old history blocked the event loop

- **Found by** a model tester of consensus and its disks.
- **Symptom:** a controller with a stalled device stopped shedding as soon as a peer fetched old slots.
- **Cause:** the engine read the history inside its call.
- **Fix:** fetches, scans and the retiring of votes read in another goroutine. The loop waits 20 ms, up to 100 ms after a slow read, and not at all while such a read is outstanding. A request that was not read gets no answer.
- **Tests:** `TestStalledReadOfOldHistoryDoesNotBlockTheEventLoop`; repro/disks/stalled_disk_blocks_loop.py.
- **Cost:** one goroutine for each such read. A slow disk answers at the second attempt.

Refusing reads while a sync is overdue misses a stall that the read is the first to meet. `RWF_NOWAIT` does not cover opening a file. Reads of the newest 128 slots still run on the loop, and rely on the page cache.
A drive that takes over 100 ms to report each read of a bad block would keep that block from being repaired; that was not tried.
