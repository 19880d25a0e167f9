#!/usr/bin/python3
"""Corby and Frome are down. Bexley's IEC 104 relay passes its three stages in quick succession.
Expected: each stage is shed within 1.5 s (G15). The control crashes no controller."""
import time

from harness.example import start_example_grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

grid, equipment = start_example_grid()
time.sleep(3)
for name in () if IS_CONTROL else ('Corby', 'Frome'):
    grid.kill_controller(equipment[name].site)
time.sleep(3)
delays_s = []
for frequency_hertz, kilowatts in ((49.2, 30000), (49.0, 60000), (48.8, 90000)):
    start, equipment['Bexley'].frequency_hertz = time.time(), frequency_hertz
    wait_until(lambda: equipment['Dover'].reading.output_kilowatts == kilowatts)
    delays_s.append(round(time.time() - start, 2))
report_result(max(delays_s) > 1.5, f'seconds until each stage is shed: expected at most 1.5, got {delays_s}')
