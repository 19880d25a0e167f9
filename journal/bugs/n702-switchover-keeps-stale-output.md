# N702: after an IEC 104 switchover, a gateway kept a stale output and command

- **Found by** a model tester of the clients.
- **Symptom:** a gateway got 7,000 kW and `open` on its primary connection, which then failed. After the release and STARTDT act on its standby connection, it kept both values, marked as valid.
- **Cause:** each connection sent only the difference from what it had sent itself. The point had returned to that value, but the gateway has one process image for both connections.
- **Fix:** the station records the last reported value of each point. A connection that starts repeats the points that others have reported since (`reportHistory`).
- **Tests:** `TestStandbyConnectionCorrectsWhatThePrimaryHasReported`; repro/interfaces/iec104_switchover_keeps_stale_command.py.

Sending all points at each start would add a whole interrogation to every connect. Sampling the state while stopped could miss a value that the other connection has sent.

The same tester found by reading that a gateway's first readings after a switchover were refused, because the frame that proves their order was sent only after proposals. It now follows readings too (`TestFirstReadingAfterASwitchToTheStandbyConnectionIsStored`).
