# N12: a write ran although its client had closed

- **Found by** a model tester that checked a record of clients' requests.
- **Symptom:** a client timed out during a LAN outage and closed, and an operator ran `release`. TCP then retransmitted the write, which shed 80,000 kW, on all three protocols.
- **Cause:** after a retransmission timeout, the FIN follows only when the data is acknowledged. The server waited for it only after a switch of connections.
- **Fix:** every write that can have been retransmitted waits for a FIN first. A connection waits at most once in 200 ms, so a backlog is not slowed. IEC 104 waits in its reader, so reports go on.
- **Tests:** `TestRetransmittedWriteOfAClientThatHasClosedRunsOnNoProtocol`; repro/interfaces/closed_write_applied_after_release.py.

Cost: two round trips and a margin for each such write. The margin of 20 ms makes 8% of them miss their cut-off, by calculation.
A margin of 2 ms on fast networks was tried, and [let a superseded write run](n66-superseded-write-runs.md).

Skipping the wait for an unchanged value was a wrong idea: after a release, that value sheds load again.
If the FIN or the acknowledgement is lost as well, a Modbus or HTTP write still runs, unless the source has written since. Only a time tag can tell it from a new one.

The audit permitted a superseded write if host lag delayed its close by 20 ms. That tolerance is gone, because the order of writes no longer depends on the close.

## A lost FIN

In one run, a master sends a write at second 0 and closes at second 2, and only the data arrives, at second 5. In another, it sends the write at second 5 and waits.
Until it sends data, the server receives the same segments, and it must run the second. `TestKnownIssueAbandonedWriteRunsIfItsFINIsLost` delivers them.

A closed socket answers data with a reset, so data that precedes the write can tell the runs apart:

| Probe | Result |
|---|---|
| IEC 104: repeat the last S frame, if the master was silent for 3 s | Built first. It missed a master that gave up sooner, and a lost probe or reset. A model tester showed that it also stays queued behind a report from the outage |
| IEC 104: send TESTFR act before each command, and wait for its TCP acknowledgement | **Built,** but the wait ends at a retransmission, so a lost probe or report still lets an abandoned command run |
| All protocols: wait for a reply that the kernel is retransmitting | Built, and undone: it [delayed and dropped new commands](n291-command-waits-for-tcp-backoff.md) |
| HTTP: an unsolicited `100 Continue` | Tried with a mock server. nginx 1.22 takes it for the final reply, and with upstream keep-alive the client got none |
| Modbus: the first byte of the reply | Tried with a mock server. mbpoll accepts it. Not built, because it breaks every master that expects its reply in one read |
| Modbus, HTTP: wait for the FIN's retransmission | Not built: that delays the first write of an emergency by 200 ms or more, and that FIN can be lost too |

`TestKnownIssueAbandonedWriteRunsIfTheServersDataIsLost` drops every FIN in five cases, each of which ran the write before. The one in which the probe arrives passes, and the other four are expected failures.
It also checks that the write of a client that stays connected runs. repro/interfaces/abandoned_command_with_lost_fin.py loses the station's data too, and is an expected failure.

**Cost:** none was measured for a Linux master on loopback: the median reply to a select took 21 ms before and after, in 2 runs of 15, with or without TESTFR con.
A master that answers TESTFR act late, on a host that delays acknowledgements, waits for that delay, typically 40 to 200 ms.

## The part that can be told apart, and the limit

A write now waits while the server's own data is being retransmitted, if the next retransmission is due within 1 s. The four expected failures and the script pass
where the loss ends within that second, and the script fails on 1fb2fd03. An HTTP write can also state its slot, and then expires like a command.

| Option | Result |
|---|---|
| `TCP_THIN_LINEAR_TIMEOUTS`, for more probes in that second | Tried. The timeouts still doubled: 204, 408, 816 ms |
| Wait 2 s | Not built: a real request to shed would wait up to 1.6 s after each short LAN failure |
| Keep-alive probes each second, and a close after 3 s | Not built: it bounds the delay, but costs about 270 MB a month per connection (computed), and libmodbus does not reconnect by default |
| Treat a release as a write of every source | Not built: it would close every Modbus connection at each release |

On Modbus and HTTP without unacknowledged data, the rest is the pair of runs under "A lost FIN", and docs/guarantees.md states it.
With such data, a longer wait tells the runs apart.

## The wait without a bound

A write now waits until all earlier data is acknowledged, or the connection ends. All figures are from real sockets on Linux 7.3.

| Change | Effect by itself |
|---|---|
| No bound of 1 s | The four cases of `TestAbandonedWriteDoesNotRunIfTheServersDataStaysLost` pass, and the script does with its loss of 3 s. Alone, it is what caused N291 |
| `TCP_RTO_MAX_MS` of 1 s | N291's command acts 0.72 s after it is sent, in one run. It took 6.2 s with the full backoff, and 0.5 s without a wait |
| `TCP_USER_TIMEOUT` of 150 s | Keeps that cap from closing every connection after a failure of 15 s (computed from `tcp_retries2`) |
| IEC 104 repeats a retransmitted probe | A master can read the probe, and close while its acknowledgement is lost. Its host acknowledges the duplicate, and resets only at new data |

The option needs Linux 6.15. On older kernels a long wait [ends with a reset](n291-command-waits-for-tcp-backoff.md#linux-before-615).
Modbus and HTTP have no probe to repeat. If the client has read the earlier reply, the server sees the pair of runs under "A lost FIN" again.
