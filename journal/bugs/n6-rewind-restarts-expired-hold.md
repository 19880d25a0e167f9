# N6: a rewind restarted a hold that had expired

- **Found by:** a model tester of the operator's tools.
- **Symptom:** a proposal that began and expired under the wrong clocks prevented falls for its whole duration again.
- **Cause:** an expired request stays on record, and the rewind moved it to its own slot with its whole duration.
- **Fix and cost:** those of [W10](w10-rewind-changes-holds.md).
- **Tests:** `TestRewindKeepsEachHoldAsItWas/expired`; `rewind/rewind_revives_expired_hold` in repro/.
