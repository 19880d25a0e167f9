# N24: one replaced disk left an outage `pending`

- **Found by** a model tester of the fixes for recovery.
- **Symptom:** after a full outage, t sites stayed down and one outside the committee had an empty disk. The 22 open slots never closed. The fix of D1 caused this.
- **Cause:** no lost witness counted unless every member answered. A directory that was killed in its first 30 s also counted as lost.
- **Fix:** up to t lost witnesses count. The creation slot is stored with the first checkpoint.
- **Tests:** `TestTLostWitnessesBesideTAbsentControllersDelayNoRecovery`; repro/history/replaced_disk_leaves_outage_pending.py.
- **Cost:** none against bdbd3e2, which counted every lost witness.

Witnesses matter only once an acceptor has an old disk and more than t are lost. They then protect a decision that more than t controllers still have, under either rule.
The guarantees said "had stored", which was never true if those disks were lost since.
