# RE6: valid commands were refused on a slow path, or for another master's time tag

- **Found by** model testers of the clients and of the field interfaces.
- **Symptom:** with TLS and a round trip of 600 ms, every `gridpact order` had expired. An IEC 104 master whose clock was 8 s ahead blocked all other operators for 8 s.
- **Cause:** the client dated its command before two handshakes, and then made both again on another connection. The station compared the time tags of all operators with each other.
- **Fix:** the command reuses the connection of the slot's read, and its lifetime starts after the handshakes. Time tags of commands are compared for each master, and inhibits are ordered for each feeder.
- **Tests:** `TestSlowHandshakeAgesOnlyTheEarliestSlotOfACommand`, `TestTimeTagOfOneOperatorDoesNotBlockAnother`; in repro/commands, cli_command_expires_on_slow_link.py and iec104_time_tag_blocks_other_operator.py.

Dating the command after the handshakes alone would have caused [SP7](sp7-delayed-command-undoes-newer.md) on HTTP: a controller can stall in the TLS handshake while another order is confirmed.
So the client also sends the slot of the call's start, in `Gridpact-Earliest-Slot`, which orders the command but does not age it.
