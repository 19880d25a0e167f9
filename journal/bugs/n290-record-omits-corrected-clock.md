# N290: the record omitted a valid output after a clock was corrected

- **Found by** a model tester of the core, on real processes. The fix of [N75](n75-step-during-a-pause-erases-record.md) had caused it.
- **Symptom:** a site's wrong clock was corrected just before a slot boundary. Its reads were valid, but `/v1/history` had no valid span until the output next changed.
- **Cause:** the engine dated the return to a valid output at that boundary, before the journal noticed the step. The journal clears the flags of such an event, and heartbeats repeated that entry.
- **Fix:** the last output of an engine call holds at the time of the call, so its flags are recorded then.
  Keeping the flags of every valid event would be simpler, but a paused site can report one from before a step that it has yet to notice.
- **Tests:** `TestOutputThatIsArmedAgainAtACorrectionOfTheClockIsRecorded`; repro/reports/record_omits_output_after_clock_correction.py.
- **Cost:** one more journal entry for such a correction.
