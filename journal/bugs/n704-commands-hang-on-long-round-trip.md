# N704: IEC 104 commands never ran while the round trip exceeded 1 s

- **Found by** a model tester of the clients.
- **Symptom:** with a round trip of 1.2 s, a proposal got no reply and shed nothing. The station sent test frames without end.
- **Cause:** the retransmission timeout was limited to 1 s, so TCP retransmitted every probe, and a retransmitted probe is repeated.
- **Fix:** the limit is at least the path's own timeout, as of the handshake and of each probe. From the third probe of a command on it doubles, in case the round trip has grown unnoticed.
- **Test:** repro/interfaces/iec104_commands_hang_on_long_round_trip.py. It measured 2.5 s to the confirmation.

Ignoring retransmissions that a DSACK shows to be spurious would be wrong: a closed socket acknowledges a duplicate in just that way.
Cost, derived: on a path with a round trip over about 330 ms, a write can wait for longer than 1 s after a network failure.
