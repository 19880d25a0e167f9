# N623: healthy sites stay fenced on undeclared narrow links (open)

The first report's run was not kept. A model developer reproduced the symptom as below, and the cause of that first run may differ. All figures are simulated, and no run has a fault.

| Controllers, t | Undeclared links | Runs that stay fenced |
|---|---|--:|
| 31, 10 | 6 of 32 kbit/s, or 28 of 64 kbit/s | 0 of 20 |
| 31, 15 | All 32 kbit/s | 0 of 5 |
| 100, 30 or 45 | All 64 kbit/s | 0 of 15 |
| 130, 60 | 120 of 64 kbit/s | 0 of 5 |
| 300, 30 | 280 of 64 kbit/s | 0 of 5 |
| **130, 60** | **All 64 kbit/s** | **9 of 15** |
| 31, 10 | 4 of 16 kbit/s, which is below the least rate that can be declared | 5 of 5 |

- **Symptom:** with t = 60, seven runs had not started after 60 s, and two started and were then fenced to the end. The other six run under a stride of 4.
- **Cause,** derived: a coordinator receives over 120 reports in a prepare phase, which take about 1 s of its link, and then sends its proposals. In a stall, the next prepare phase begins after 1 s.
  In the one inspected run, the decisions took 2.6 to 5.5 s, and most instances had none. On these links, the capacity check of `init` already refuses t = 15.
- **Test:** `large-committee-on-undeclared-narrow-links` in testdata/known.

## Attempts

Each rule applies only in a stall on narrow links. None differs significantly, so none is kept.

| Rule | Runs that stay fenced, of 15 | Valid outputs |
|---|--:|--:|
| None | 9 | 39% |
| Only every eighth slot runs a prepare phase | 7 | 49% |
| A round lasts at least 2 s | 7 | 53% |
| Both | 9 | 40% |

A stride of 8 might carry such a committee, but the roster's ID and the [disk assumption](../stride.md#safety) allow for at most 4.
