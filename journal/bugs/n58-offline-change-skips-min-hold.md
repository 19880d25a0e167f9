# N58: an offline change skipped the new minimum hold

- **Found by** a model tester of the operator's tools.
- **Symptom:** `config offline` set `min_hold_ms` while load was shed, and that load was restored at once.
- **Cause:** the timer started only after a slot with a pending change. An offline epoch follows a stable one.
- **Fix:** it starts whenever the slot's epoch state differs from its predecessor's. The other use of the pending stage omits the holders, which under a higher confirmation count means that every site counts as one.
- **Tests:** `TestMinHoldCountsFromAnOfflineChange`; repro/policy/offline_change_skips_min_hold.py.
- **Cost:** none.
