# N48: a Modbus write gets exception 5 without a fault (open)

- **Found by** the black-box audit, check `proposal-accepted`, in the steps `emergency` and `emergency-outage`.
- **Symptom:** a changed write gets exception 5 after 0.8 s, in emergencies and on links with about 90 ms of delay. The write is in force, and the master must repeat it.
- **Cause:** the timeout is a constant, and the confirmation is not bounded by it. That waits for the next cut-off, the replication at a quiet time, the replicas' acknowledgements
  and a decision that serves the hold (`Registry.ConfirmWrites`). The share of each was not measured.
- **Fix:** not attempted. A longer timeout would exceed the usual 1 s of masters, and a reply before the confirmation would bring back H3.
- **Test:** `TestKnownIssueConfirmationExceedsTheModbusTimeoutWithoutAFault`, an expected failure. It measures the engine's confirmation, without a Modbus server.

Simulated with 24 controllers, as the longest of ten rises at different offsets within a slot. Four other seeds gave 840 to 965 ms in the last three rows.

| Sites that write together | Delay | Budget | Longest confirmation |
|---|---|---|---|
| 1 (the control) | 5 ms | 128 | 395 ms |
| 24 | 5 ms | 128 | 870 ms |
| 1 | 5 ms | 32 | 885 ms |
| 1 | 90 ms | 128 | 965 ms |

The test found the case of the small budget. In single trials, 24 writers at a budget of 32 took up to 1.38 s, and one writer among 8 controllers at 90 ms up to 1.69 s.
