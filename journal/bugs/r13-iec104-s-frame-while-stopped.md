# R13: an S frame was tolerated while data transfer was stopped

- **Found by** a model that compared the station with a public conformance test.
- **Symptom:** the connection stayed open after STARTDT, STOPDT and an S frame.
- **Cause:** the state machine ignored that frame on purpose.
- **Fix:** it is a protocol error, as in lib60870. Between STOPDT act and its confirmation, S frames are still expected.
- **Tests:** `TestAcknowledgementWhileStoppedClosesConnection`.

**Cost,** derived from the fix and not measured: a master that sends such a frame must reconnect.
