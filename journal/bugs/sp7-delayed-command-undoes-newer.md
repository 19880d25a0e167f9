# SP7: a delayed IEC 104 command undid a newer, confirmed order

- **Found by** a model tester of the clients.
- **Symptom:** an order that waited in the socket of a stalled controller restored 50,000 kW, if any later frame followed it. A release that TCP retransmitted after 5 s ended an order from 2 s after it.
- **Cause:** the command's slot was that of the socket's last segment, which is only an upper bound of its sending.
- **Fix:** an execute command acknowledges a frame, at least the confirmation of its selection, so it was sent after that frame. The engine refuses it if a command since that slot is applied (`commandHistory`). Its own slot is at most the newest one that the controller has observed, so the coordinators cover the slots that a stalled controller lacks.
- **The same mistake elsewhere:** a delayed IEC 104 command ended an inhibit that another interface had set since; the same bound now applies. An HTTP command without `Gridpact-Command-Slot` got the slot of later input on its connection; it now gets a lower bound of its own arrival. Maintenance ignored that header.
- **Tests:** `TestDelayedCommandDoesNotUndoOneSinceItsEarliestSendTime`, `TestDelayedIEC104CommandDoesNotEndAnInhibitThatFollowsItsSelection`, `TestLaterInputDoesNotRenewTheSlotOfADelayedCommand`, `TestMaintenanceRequestExpiresWithItsStatedSlot`; in repro/commands, iec104_stalled_command_undoes_newer_one.py and iec104_retransmitted_command_undoes_newer_one.py.

| Option, compared by argument | Result |
|---|---|
| The slot of the time tag | Covers no untagged command. A master's clock may be 10 s behind, so its commands would all expire |
| `SO_TIMESTAMP` | Covers no delay in the network, and the kernel gives merged segments the later time |
| The slot of the selection as the command's slot | An operator may take 30 s, and a command expires after 4 s |

Costs, derived: a command is refused if another one came between its selection and its execution, and must be repeated. An idle HTTP connection costs one `getsockopt` per slot, and each read three.

## The end of an inhibit on Modbus and HTTP

These carry no proof of their sending time, so a delayed write has the same bytes and arrival as a new one. It ended an inhibit that another interface had set since.
But no write precedes its connection, or the redirect that it follows. So the end of an inhibit that another connection has set since then is now refused once, like a
[delayed proposal](../../docs/wiring.md#delayed-writes): with exception 6 or 307, and a closed connection. Its repetition acts (`TestWriteOnAnOlderConnectionDoesNotEndAnInhibit`).

**Cost:** a master that keeps its connection open must reconnect to end an inhibit that another has set. The kernel's times are exact to 10 ms, so an inhibit from that time after a new connection's handshake counts as earlier.

**N920**, found by a model tester of that fix: a delayed set made its connection the inhibit's origin, so the delayed end after it skipped the check.
The origin now keeps the newest time of any other connection too. The same test shows it.

## What remains

An order or a release on HTTP without the header has the slot of its arrival, because a write that the network has delayed, on a connection that its client keeps open, looks like a new one.
One case remains on IEC 104. The network delays a command, a newer one is in flight when the controller stops receiving decisions, and the delayed one arrives before the controller has caught up or counts as stalled.
`TestKnownIssueDelayedCommandUndoesOneThatItsSiteHasMissed` shows that (simulated), with an order that is decided two slots after its own slot.
