#!/usr/bin/python3
"""Corby and Frome are down. Bexley's IEC 104 relay passes its three stages in quick succession.
Expected: each stage is shed within 1.5 s (G15). The control crashes no controller."""
from harness import *
import logging, pathlib

logging.disable()
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + '/../../examples/under-frequency')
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
