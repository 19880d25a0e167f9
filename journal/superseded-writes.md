# Superseded writes and stale commands

## The problem

Three real controllers ran in one network namespace and a master in another, joined by a veth pair. A wrong neighbor entry dropped the master's
packets for 2 s. With an output of 5,000 kW, the master wrote 0, timed out, closed, reconnected and wrote 5,000. TCP then retransmitted the 0.

| Output 4 s later, three runs each | b1f4541 | With the guard |
|---|---|---|
| Modbus | 0, 0, 0 | 5,000 in all |
| IEC 104 | 0, 0, 0 | 5,000 in all |

The link had no added delay, because the kernel lacked netem. So the wait for a FIN below is derived, not measured, for long round trips.

## Options

To the server, a retransmitted write on an old connection looks the same as a new write on a pooled one.

| Option | Result |
|---|---|
| A new connection closes the source's older ones, or only the newest may write | Not built: it breaks pools, redundant connections and two programs on one address |
| Refuse the first write after a switch of connections, with a retryable error | Not built: a pool would see errors all the time. It is the only option that also covers a connection left open |
| Send the first byte of the reply, and wait for its acknowledgement or a reset | Not built: simple Modbus masters expect a reply in one segment, and a delayed acknowledgement takes 40 ms or more |
| Check whether the client has closed | Not enough alone: TCP retransmits one segment, and the FIN can follow a round trip later |
| After a switch of connections, probe first, then check | Chosen. A master with one connection at a time never waits |

On IEC 104 the probe is a test frame, which also exposes an abandoned connection. Modbus and HTTP have none, so the probe acknowledges at once and
waits two minimum round trips and 20 ms. If the FIN was lost as well, or the client never closed, the old write still ran; the next section ends that.

A paused controller finds several connections readable at once. `TCP_INFO` gives the age of the last received data, which orders them. Writes within
250 ms of each other count as concurrent, because the lanes and the input rate limit reorder those, and a pool's parallel requests must not fail.

A closed sending side cannot be told from a closed connection. Dropping both would make `printf ... | nc -N` succeed or fail by a race, so a
connection younger than 250 ms is served. Measuring from the last reply instead was a wrong guess: after a pause, the reply to a queued read makes
the queued write behind it look new.

## Connections that stay open

The server needs proof that a write was sent after the source's last one. Only a reply that the client had received gives that.

| Option | Result |
|---|---|
| A keep-alive probe when the newer write runs; its answer shows unsent data | Not built: only a packet filter sees that sequence number |
| IEC 104: N(R), and STARTDT con | **Chosen.** Exact, and a switch to the standby connection is not refused. It replaces the test frame, which a leaked connection's thread can answer |
| Modbus: any earlier reply | No proof: a master can go on sending after a timeout, so a read and a write arrive one after the other |
| Modbus: refuse once | A second queued write would run |
| Modbus: refuse and close | **Chosen** |
| HTTP: 409 | A pool that uses its connections in turn would have every proposal refused |
| HTTP: 307 | A library whose caller has given up without cancelling follows it |
| HTTP: 409 if the client opened the other connection while this one seemed idle, else 307 | **Chosen** |

Clients on the controller's own address keep the earlier rule. No network delays them, and several local programs are one source.

## Commands

The engine orders commands by their slot. A client that reads the slot first is not safe by that alone: a paused controller answers the read when it resumes,
with a slot after any order that was given meanwhile. The Go client therefore subtracts the duration of the read. That uses up to four round
trips of the command's 4 s, so it reads only the slot, not a status that grows with the number of absent peers.

A decided order sheds nothing while the cluster is disarmed, and then acts when it is armed again. An unarmed controller now refuses it, and
the reply waits for the output, because a controller stays armed for about 1 s after the certificates stop. A release is still accepted: it is how
an operator ends such an order.

## The IEC 104 state machine

These cases failed on otfabric/go-iec104's server, whose state machine is an internal package:

- Requests that were queued behind a full window ran after t1 had closed the connection.
- `Send` takes an encoded ASDU and then waits for the window, so the value can be as old as t1.
- An ASDU of the wrong length never reached the handler.
- A reply that was blocked at STOPDT was sent after the next STARTDT, and an I frame after STOPDT act did not close the connection.

It cannot send a test frame on request either. Wrapping the socket would have needed a second copy of the sequence numbers, so the station has its own
state machine, on the library's codecs. One goroutine owns a connection, which removed the reporter's mutex. The text of the standard was not at hand.
The three transfer states and the frames that each permits were compared with the comments in lib60870's `cs104_slave.c`; unlike there, an S frame is tolerated while stopped.

## The rules in detail

These are the rules since the fixes of [H13](bugs/h13-delayed-write-replaces-newer.md) and [R5](bugs/r5-guard-refuses-legitimate-writes.md). A write is refused in these cases:

| A write | Exception |
|---|---|
| Its client has closed the connection, or its sending side | The connection is less than 250 ms old, and no newer write has run |
| It reached the host before the source's last write | By at most 250 ms, and it did not wait for an IEC 104 window. The next case still applies |
| The source last wrote on another connection, while this one was open | It equals that write, or see below |

In the last case a late write looks like a new one, so the client may have to repeat it:

| Protocol | It runs at once if | Otherwise |
|---|---|---|
| IEC 104 | Since that other write, the master has acknowledged a newer I frame on this connection | A negative confirmation. Repeat the command |
| Modbus | | Exception 6, and the connection is closed. Reconnect and repeat |
| HTTP | The request has the query of a redirect that followed that other write; or its connection or redirect is less than 200 ms old, and the proposal is higher and no shorter | The connection is closed, after 307, which most libraries follow; 409 if the other connection was opened while this one seemed idle, unless a proposal above 0 kW follows that within 200 ms |
