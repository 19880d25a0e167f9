# Replies to a write whose outcome is unknown

A write that changes a hold is in force at once, but is confirmed only when replicas have synced it. Each protocol needed a reply for the timeout that neither
confirms the write nor says that nothing changed.

## The backend

The first interface blocked in `SetProposal`. The write guard calls that under its mutex, so every source would have waited. With a mutex for each source, a rise would still have
waited up to 3 s for the write before it. So the call returns at once, with a channel for the result.

## The protocols

| Protocol | Option | Result |
|---|---|---|
| HTTP | 202 | Libraries take it for success |
| HTTP | 504 | **Chosen.** Commands already use it for an unknown outcome |
| Modbus | Exception 4 or 6 | Both are documented as "unchanged" |
| Modbus | No reply | The master reconnects, and raises the alarm for a lost controller |
| Modbus | Exception 5, "accepted and still being processed" | **Chosen**, after 0.8 s, because masters usually time out after 1 s |
| IEC 104 | A negative confirmation | Documented as "changes nothing" |
| IEC 104 | A positive confirmation at once, and the result in the termination | The usual sequence. But the termination of a setpoint is optional, and a master that ignores it would stop repeating |
| IEC 104 | Only a negative termination | **Chosen.** A master that ignores it times out, which also means "unknown". Not tried on a field device |

An IEC 104 session runs further requests and sends reports while commands wait. Its replies to setpoints keep their order, because they carry no identifier.
A Modbus connection answers in order, so a read behind a write waits up to 0.8 s; masters poll on a connection of their own.

repro/interfaces/unconfirmed_write_replies.py shows the three replies and their audit entries on real processes, with two replicas down.
