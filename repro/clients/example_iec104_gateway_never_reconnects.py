#!/usr/bin/python3
"""The host of Dover's controller loses power, so no FIN or RST reaches the example's IEC 104 gateway, and the controller starts again.
Then the cluster sheds 60,000 kW. Expected: Dover's equipment reconnects, and follows its share. The control delivers the FIN.

Run it from the repository root, or set GRIDPACT_SOURCE, with a Python that has the example's packages (scapy, pymodbus)."""
from harness import *
import logging, pathlib

logging.disable()

sys.path.insert(0, os.environ.get('GRIDPACT_SOURCE', '.') + '/examples/under-frequency')
import cluster as example
from equipment import Equipment

directory = pathlib.Path(tempfile.mkdtemp(prefix='gridpact-probe-'))
atexit.register(shutil.rmtree, directory, ignore_errors=True)
grid = example.Cluster(os.path.abspath(sys.argv[1]), directory, [])
atexit.register(grid.stop_controllers)
equipment = {site.name: Equipment(grid, site) for site in grid.sites}
for member in equipment.values():
    grid.start_controller(member.site)
    member.daemon = True
    member.start()
wait_until(lambda: all(member.reading and member.reading.is_valid for member in equipment.values()))
time.sleep(2)
dover = equipment['Dover']
if not IS_CONTROL:
    # The setting belongs to this network namespace. The dead process's socket disappears within 2 s, as in a power loss.
    pathlib.Path('/proc/sys/net/ipv4/tcp_orphan_retries').write_text('1')
    run_nft(f'add rule inet probe input ip saddr {dover.site.host} drop')
grid.kill_controller(dover.site)
time.sleep(5)
run_nft('flush chain inet probe input')
grid.start_controller(dover.site)
time.sleep(3)
equipment['Aston'].frequency_hertz = 49.0
wait_until(lambda: equipment['Frome'].reading.output_kilowatts == 60000)
deadline = time.time() + 45
while time.time() < deadline and not (dover.reading and dover.reading.output_kilowatts == 60000):
    time.sleep(0.1)
print('Frome:', equipment['Frome'].reading)
report_result(not dover.reading or dover.reading.output_kilowatts != 60000, f"Dover's equipment: expected an output of 60000 kW within 45 s, got {dover.reading}")
