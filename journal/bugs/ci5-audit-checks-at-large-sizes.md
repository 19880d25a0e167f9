# CI5: timing checks that were wrong for 1,000 processes

**Found by** a model tester who ran the audit on 1,000 processes. The corrections were run on 100; `TestAllowancesNeedTheirCause` has their boundaries.

| Check | Why it was wrong | Now |
|---|---|---|
| `stride-end` | It took the stride at the start for the minimum | Stricter: the minimum is 1, unless `stride_reason` names the declared links |
| All checks of rounds | A step could begin under the stride that the start or another step had left | The audit waits for its end |
| `quorum-decides`, `history-filled` | After a restart of all, an attempt of recovery asks every controller, which takes 10 s for 1,000 | They add four attempts: 0 up to 25 controllers, and 39 s for 1,000. `repair-time` is unchanged |
| `history-filled` | One step lost disks while the slots of the last one were open, which exceeds t | The audit waits as long for open slots |
| `valid-in-time` | It had no allowance for the damping of a flapping site | Exempt only after five exclusions in 8 s on an injected slow link |
| `command-reply` | A command expires after 4 s, which undeclared 250 ms links can exceed | One 409 after that time is accepted on such a link, and the command is repeated |
| `counts-present` | A crash can lose counts until the end of the round four slots later | The slot needs six slots without a fault, instead of four |
| `stride-counts` | A send that spans a slot boundary leaves its site uncounted | One site and 1% of all may be, each for two instances, and only [with such a send](../review-of-recovery-fixes.md#the-audits-checks-of-strides-and-lost-proposals). Three in a row were [N916](n916-spanning-send-invalidates-earlier-counts.md) |

## What is left

Two runs of 100 real processes on three busy cores had 8 and 3 of the steps, among them `stride` and the restarts of all.

- `stride-counts` failed in 72 of 313 slots before these corrections, and in 12 of 292 after them and the fix of N916. Those three instances came at the end of the stride, and were not traced. Smaller clusters show that symptom [because of a silent slot](fi6-slots-lack-counts.md#an-instance-whose-last-slot-is-silent).
- Six slots failed other timing checks, each at a host lag of 19 to 128 ms.
- Neither run reached the allowances of `quorum-decides`, `valid-in-time` or `command-reply`, so only synthetic records test those.
