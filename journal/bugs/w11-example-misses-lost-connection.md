# W11: the example's equipment missed a lost connection

- **Found by** model testers of the clients and of their leads.
- **Symptom:** after its controller lost power, the IEC 104 equipment showed a valid 0 kW for good. The Modbus equipment followed the restarted controller's old output.
- **Cause:** the IEC 104 master had no t3. pymodbus returns a timeout as a value, which the gateway took for a refusal, and then reconnects by itself.
- **Fix:** the master sends TESTFR after 1 s of silence, and fails 2 s later. A Modbus timeout raises, after 1 s for a read. The relay has its own connection, and repeats a write until it is confirmed.
- **Tests:** `TestExampleGateways`; repro/interfaces/example_iec104_gateway_never_reconnects.py and repro/interfaces/example_modbus_gateway_follows_old_output.py.

**Cost,** derived from the fix and not measured: in the example, a test frame and its confirmation, of 6 bytes each, after each second of silence, and a second Modbus connection for a relay.
