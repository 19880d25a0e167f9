# N75: a clock step during a pause erased an earlier event

- **Found by** a model tester of the operator's tools.
- **How it showed:** a site was paused across a slot boundary, and its clock stepped back meanwhile. The report on the earlier time changed from taken to untaken.
- **Cause:** on waking, the engine reports that the output became invalid at the boundary, while still armed. The journal dated that by the stepped clock, and an armed entry [vouches for its time](r4-wrong-clock-hides-record.md).
- **Fix:** an event from before a step is journaled at the step, and not armed.
- **Tests:** `TestLapseBeforeAStepOfTheClockVerifiesNoTimeAfterIt`; `repro/reports/record_event_erased_by_step.py`.
- **Cost:** none.
