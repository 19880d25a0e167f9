# N291: a new command waits for TCP's backoff, or never acts

- **Found by** a model tester of the fix of [N12](n12-closed-write-runs.md), which caused it.
- **Symptom:** a LAN outage of 7.5 s lost a report. A new IEC 104 command on the recovered LAN then acted after 6.2 s instead of 0.5 s. After an outage of 13.9 s it never acted, and the master got no reply for 13 s.
- **Cause:** each write waited until its client had acknowledged the server's pending data. That data was behind the kernel's retransmission backoff, and t1 could close the link first.
- **Fix:** that part is undone. The wait for the probe ends once TCP retransmits, and no write waits for a lost reply.
- **Cost:** four cases of N12 are open again. They need an abandoned write and a lost FIN, whereas this bug needed only an outage.
- **Not attempted:** a reset that makes the master reconnect, which drops a command that is sent only once; and a socket option that bounds the backoff.
- **Test:** repro/interfaces/iec104_command_waits_after_lan_recovery.py, which now measures 0.5 s.
- **Later:** the wait is [back, with that socket option](n12-closed-write-runs.md#the-wait-without-a-bound).
