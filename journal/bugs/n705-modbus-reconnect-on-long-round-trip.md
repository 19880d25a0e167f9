# N705: a Modbus master with a round trip over 1 s could not write after a reconnect

- **Found by** a model tester of the clients.
- **Symptom:** each write on a new connection got exception 6, so the output stayed at the first proposal.
- **Cause:** the kernel retransmits the SYN-ACK after 1 s. The opening time of such a connection counted as unknown, so its write could precede every earlier one.
- **Fix:** the number of retransmissions bounds the handshake, by the kernel's backoff: 3 s for one, 7 s for two.
- **Test:** repro/interfaces/modbus_reconnect_refused_on_long_round_trip.py.

A write within that bound of the previous connection's write still gets exception 6, and succeeds when it is repeated.
