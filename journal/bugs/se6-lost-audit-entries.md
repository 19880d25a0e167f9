# SE6: a power cut or a deleted file lost audit entries

- **Found by** model testers of the documented limits and of the operator's tools.
- **Symptom:** a proposal got 200 and was shed. After a power cut no log named its client, in 8 of 9 cuts. After another program had deleted
  `audit-v1-*`, no problem was reported, and the next confirmed command was lost too.
- **Cause:** only commands were synced before their reply; other entries waited for up to 5 s. The log also created its segment again at
  each write, and wrote at the old offset, so the line began with zeros.
- **Fix:** entries of proposals and feeders are synced at once, and after 8 in a row once per slot. The confirmation of a write that has
  an entry waits for that sync. The log holds a handle of each current segment, and copies it back before a write, and every 5 s. Any
  missing segment raises `lost_file`.
- **Tests:** `TestEachProposalIsDurableWithinOneSlot`, `TestLostCurrentSegmentIsRestored`, `TestLostOlderSegmentIsReportedOnce`;
  repro/security/power_cut_loses_audit_of_confirmed_proposal.py and deleted_audit_file_loses_later_command.py.

## Options

- A sync for every entry would let one client wear the disk at its own rate, and would end the merging of writes within a slot.
- An unlimited wait would turn a slow disk into exception 11 for every Modbus write. The wait ends after 300 ms there, and after 1 s elsewhere.
- The store's watched file system was not reused. Its check runs every few seconds, and a write in between would go to a new file that
  the restoration then replaces. It would also pause the votes, and hold a handle for each of up to 3,072 segments.

## What remains

A deleted older segment is reported, but its entries are gone: nobody else has them. A disk that is slower than the wait can still lose
the newest entries in a power cut.

**Cost,** derived from the fix and not measured: one flush for each changed proposal, at most four a second, which is about an acceptor's
wear. A client that changes its value more often, and waits for each reply, is slowed to four writes a second.
