# R8: an export failed on a narrow link

- **Found by** a model tester of the clients.
- **Symptom:** `gridpact slots --timeout 10m` returned 0 of 14,000 rows over 256 kbit/s.
- **Cause:** the 10 s for accepting a reply were a deadline for the whole reply, and three pages shared the link.
- **Fix:** an expired deadline is extended by 10 s if the client's host has acknowledged data since the last extension.
- **Tests:** `TestWriteOutlastsItsDeadlineOnlyWhileTheClientReads`; repro/history/export_fails_on_narrow_link.py.

Smaller pages would only lower the rate at which it fails. Completed writes are no measure of progress either, because the kernel wakes a writer only when a third of its buffer is free.
Cost: a client that stops reading is disconnected after up to 20 s. The limits on long replies and event streams still bound the memory. `--timeout` must cover three pages.
