# N67: a stopping controller left IEC 104 masters with a valid old output

- **Found by** a model tester of the clients. bdbd3e2 has it too.
- **Symptom:** a controller with a stalled disk got SIGTERM. Its gateway showed a valid 0 kW for over 40 s, while the others shed 80,000 kW.
- **Cause:** the servers close only after the last sync. Meanwhile the session discarded the error of each read of the state, and went on answering test frames.
- **Fix:** that error closes the connection. The example also treats a negative interrogation as a lost connection; it had crashed on the missing points.
- **Elsewhere:** Modbus and HTTP answer each poll with an error, and an `output` event has its own `valid_until`.
- **Tests:** `TestStoppedControllerClosesTheConnection`; repro/interfaces/iec104_stays_valid_during_stop.py. `TestExampleGateways` covers the example.
- **Cost:** none.
