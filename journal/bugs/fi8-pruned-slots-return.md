# FI8: a higher retention brought deleted slots back

- **Found by** a model tester that followed up a lead.
- **Symptom:** slots that had read 410 read 200, with their original outcomes, after a stopped site had returned and the retention was raised.
- **Cause:** catch-up asks peers for slots below the pruned end, because that can be a peer's, and a new disk should get what others still hold.
- **Fix:** `identity` also stores the end of the slots that this directory has deleted. The controller neither fetches nor learns those.
- **Cost:** such slots are only at the site that kept them. Deletions by earlier releases are not recorded, until the next one.
- **Tests:** `TestHigherRetentionFetchesNoDeletedSlot`; repro/history/pruned_slots_return.py.
