# S18: the remedy for a refused rewind left no controller able to start

- **Found by** a model tester of the operator's tools.
- **Symptom:** `rewind apply` refuses to cross a change of the committee, and said to wait. After the wait, every controller still refused to start.
- **Cause:** the key file already named the rewind, and a directory opens only once it has had that rewind.
- **Fix:** the refusal and docs/rewind.md say to delete the key file's last `rewind` line. Checking in `rewind prepare` would avoid the step, but that runs on a host that may have no data directory.
- **Test:** repro/rewind/rewind_refusal_blocks_start.py, which now carries the remedy out and requires seven valid outputs, instead of only matching the message.
- **Cost:** none.
