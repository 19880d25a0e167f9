# The audit's safety checks in CI

## Problem

CI ran no black-box check. On an overloaded host, the audit had failed not only its timing checks, but also `record-complete`, `disarmed`, `undeliverable`,
`durability` and `validity` ([T6](bugs/t6-audit-does-not-pass.md)). The records of those runs are gone, so each cause below is an inference, with a test or a run that gives the same finding.

| Check | Cause | Change |
|---|---|---|
| `disarmed`, `undeliverable` | A cut was recorded from before `ip` started until after it had exited. That is right for excusing a site, but these checks need the cut to be in force | A fault also records how long its injection and its repair took |
| `durability` | Events were still recorded after the final read had given up on a pending slot | Only outcomes that were reported before that read count. `history-filled` still fails |
| `validity`, for 0 kW without a request | A bug of the product: a site that learned a release by catch-up went on offering its standing 0 kW | Offers from before a release no longer count |
| `record-complete` | The cluster really stays fenced | None, because a stopped cluster would pass every safety check |

For `validity`, a temporary step let a site with a standing 0 kW receive only catch-up and clock datagrams during a release. On 1fb2fd03 it gave that finding in 94 slots of 10 repetitions.
Our other guess was the unrecorded write of 0 in `superseded-writes`. That would also have failed `hold`, which the run did not.

## Options

| Option | Verdict |
|---|---|
| All checks, and accept an inconclusive result | `highest` also fails below the measured lag that would excuse it |
| `--omit-round-checks` | `repair-time` has missed its 2 s at 47 ms of lag |
| The 41 checks that no lag excuses, with all steps | 169 s, and some steps need the host to act within milliseconds |
| Those checks, with 24 steps, at a raised priority | **Chosen** |

These runs had eight clusters of 15 real processes on four cores, without the raised priority:

| Busy loops on those cores | Runs that passed | Seconds |
|--:|--:|--:|
| 0 | 4 of 4 | 81 to 82 |
| 24 | 2 of 2 | 94 and 96 |
| 100 | 2 of 2 | 142 and 143 |

With 60 busy loops and four clusters on one core, the median lag was 270 ms. Clusters of 1fb2fd03 then stayed fenced, which failed `record-complete` and no other safety check.
