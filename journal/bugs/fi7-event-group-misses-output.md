# FI7: an event group missed an output that was replaced at once

- **Found by** a model tester of the clients.
- **Symptom:** after a stall, a controller applied two outputs within 0.3 ms. The HTTP stream had both, and the IEC 104 event group only the second.
- **Cause:** a change only woke the recorder, which then read the present state.
- **Fix:** an observer queues each new output and feeder command with its time. The recorder adds the values that were replaced before its read.
- **Tests:** `TestOutputThatIsReplacedBeforeTheNextReadIsAnEvent`; repro/interfaces/event_group_misses_output_change.py.

The other points, such as an inhibit's state, are still sampled, at least once in each slot.
