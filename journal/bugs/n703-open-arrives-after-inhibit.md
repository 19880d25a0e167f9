# N703: an IEC 104 gateway got `open` seconds after a confirmed inhibit

- **Found by** a model tester of the clients.
- **Symptom:** an order came and went while the gateway's LAN was down. 4 s after `inhibit on`, the LAN returned, and the gateway got `open`, `close` and `none` in a row.
- **Cause:** the frames were in the socket's send queue, where TCP retransmitted them.
- **Fix:** once in each slot, the station resets a connection on which TCP retransmits a feeder's command that is no longer in force.
- **Test:** repro/interfaces/iec104_open_arrives_after_inhibit.py.

Cost: such a gateway must reconnect and interrogate, as after t1. A lossless path is never reset.
A frame that is already in the network cannot be recalled, so one can still arrive within 250 ms and the path's delay of the change.
