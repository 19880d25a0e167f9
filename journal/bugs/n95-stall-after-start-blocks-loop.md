# N95: a disk stall directly after a start blocked the controller

- **Found by** a model tester, who once saw a controller take 12 s to go live.
- **Symptom:** with the history evicted from the page cache, as after a reboot, and a stall within 0.5 s of the start, the API did not answer in 7 of 32 starts with a kept disk.
- **Cause:** the event loop reads the records of the last 128 slots without a timeout, because a running controller has just written them. After a start they can be on the disk alone. The stack trace showed a read of a slot's lists.
- **Fix:** `Open` reads the newest 128 slots. The API then answered in 24 of 24 starts, each live within about 1 s.
- **Test:** `TestRecentRecordsNeedNoDiskReadAfterOpen`.
- **Cost:** a start reads 8 KiB of cells and their lists. A host that evicts those pages within 32 s can still block.
