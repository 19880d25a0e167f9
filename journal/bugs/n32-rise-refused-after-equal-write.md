# N32: a Modbus rise was refused long after one write on a second connection

- **Found by** a model tester of the fixes to the servers. It is a regression of [R5](r5-guard-refuses-legitimate-writes.md).
- **Symptom:** a second connection wrote the master's unchanged 0 kW once. Ten more writes of 0 kW were confirmed, and then the first rise got exception 6.
- **Cause:** an unchanged value needed no proof of its order, so the connection stayed unordered until the value changed. On Modbus, only a new connection is such a proof.
- **Fix:** only a change of the connection excuses an unchanged value. The master's second one is refused, which changes nothing, and it reconnects. Clearing the flag after a time would accept a retransmitted write.
- **Tests:** `TestUnorderedConnectionIsClosedAtAnUnchangedValueInsteadOfARise`; repro/interfaces/modbus_rise_refused_after_equal_write.py.
- **Cost:** one refused repetition after a write on another connection, as at bdbd3e2.
