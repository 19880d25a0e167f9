# N291: a new command waits for TCP's backoff, or never acts

- **Found by** a model tester of the fix of [N12](n12-closed-write-runs.md), which caused it.
- **Symptom:** a LAN outage of 7.5 s lost a report. A new IEC 104 command on the recovered LAN then acted after 6.2 s instead of 0.5 s. After an outage of 13.9 s it never acted, and the master got no reply for 13 s.
- **Cause:** each write waited until its client had acknowledged the server's pending data. That data was behind the kernel's retransmission backoff, and t1 could close the link first.
- **Fix:** that part is undone. The wait for the probe ends once TCP retransmits, and no write waits for a lost reply.
- **Cost:** four cases of N12 are open again. They need an abandoned write and a lost FIN, whereas this bug needed only an outage.
- **Not attempted:** a reset that makes the master reconnect, which drops a command that is sent only once; and a socket option that bounds the backoff.
- **Test:** repro/interfaces/iec104_command_waits_after_lan_recovery.py, which now measures 0.5 s.
- **Later:** the wait is [back, with that socket option](n12-closed-write-runs.md#the-wait-without-a-bound).

## Linux before 6.15

These kernels lack the option. Until the server's data is acknowledged, a new write looks like an abandoned one, so it
cannot run. The server now refuses it and resets the connection if the last retransmission has been unanswered for one
timeout without backoff, and the next is over 1 s away. That never holds under the option, so newer kernels are unchanged.

| Option | Result |
|---|---|
| Reset when the backoff is long | **Built.** `TestWriteDoesNotWaitForTheDefaultBackoff` requires the repeated write within 2 s on all three protocols, where the wait was over 6 s |
| Reset after a fixed wait | Not built: it would also reset slow links and newer kernels, and adds that wait to the command |
| Close with a FIN | Not built: the FIN is queued behind the lost data |
| Run the write after a bounded wait | Built earlier. It is N12 |

**Cost:** a client that never repeats a write gets an error, where its write used to act late. If the reset is lost too,
the client notices at its next segment or its own timeout. No older kernel was available: the tests restore its backoff
on the server's socket.
