#!/usr/bin/python3
"""Two of four sites that never have a request crash at 0 kW (t = 4), and nothing restarts. The relays of the 20 other sites then shed load.
They raise their value just as a partition separates 10 of them for 4 s. After the repair every write is confirmed, and later all write 0 kW.
Expected (docs/policy.md#absent-and-restarted-sites): the output falls to 0 kW. --control leaves the partition out."""
from harness.scenarios.holds import report_fall_after_partitioned_rise
from harness.script import IS_CONTROL

report_fall_after_partitioned_rise([] if IS_CONTROL else [1, 9, 11, 14, 16, 17, 19, 21, 22, 23])
