# R10: `output` events lacked `valid_until`

- **Found by** a model tester of the clients.
- **Symptom:** every such event had `valid: true` with `valid_until: null`.
- **Cause:** only a read of the output computed the time.
- **Fix:** the event carries the end of the slot or of the lease, whichever is earlier.
- **Tests:** `TestValidOutputEventSaysUntilWhen`, `TestEachChangeOfTheValueOrAFlagIsReported`; repro/interfaces/output_event_lacks_valid_until.py.

**Cost,** derived from the fix and not measured: a timestamp instead of `null` in each valid `output` event. Nothing is added between controllers.
