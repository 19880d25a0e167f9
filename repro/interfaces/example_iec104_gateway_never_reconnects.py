#!/usr/bin/python3
"""The host of Dover's controller loses power, so no FIN or RST reaches the example's IEC 104 gateway, and the controller starts again.
Then the cluster sheds 60,000 kW. Expected: Dover's equipment reconnects, and follows its share. The control delivers the FIN.
"""
import pathlib
import time

from harness import firewall
from harness.example import start_example_grid
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

grid, equipment = start_example_grid()
time.sleep(2)
dover = equipment['Dover']
if not IS_CONTROL:
    # The setting belongs to this network namespace. The dead process's socket disappears within 2 s, as in a power loss.
    pathlib.Path('/proc/sys/net/ipv4/tcp_orphan_retries').write_text('1')
    firewall.add_rules(f'ip saddr {dover.site.host} drop')
grid.kill_controller(dover.site)
time.sleep(5)
firewall.clear_rules()
grid.start_controller(dover.site)
time.sleep(3)
equipment['Aston'].frequency_hertz = 49.0
wait_until(lambda: equipment['Frome'].reading.output_kilowatts == 60000)
deadline = time.time() + 45
while time.time() < deadline and not (dover.reading and dover.reading.output_kilowatts == 60000):
    time.sleep(0.1)
print('Frome:', equipment['Frome'].reading)
report_result(not dover.reading or dover.reading.output_kilowatts != 60000, f"Dover's equipment: expected an output of 60000 kW within 45 s, got {dover.reading}")
