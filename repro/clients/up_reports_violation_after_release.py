#!/usr/bin/python3
"""On `gridpact up`, without a fault: propose 70,000 kW for 10,000 slots, and run `gridpact release`.
Expected: no violation, and exit status 0. The control withdraws the proposal instead."""
from harness import *

cluster = Cluster(3, 1)  # Only its client methods are used.
demo = subprocess.Popen([cluster.binary, 'up', '--controllers', '9', '--base-port', str(API_PORT), '--dashboard-port', str(API_PORT - 1)],
                        stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
atexit.register(demo.terminate)
wait_until(lambda: cluster.get_json(-1, '/dashboard/snapshot'), 40)
time.sleep(2)
for i in range(4):
    assert cluster.put_proposal(i, 70000)[0] == 200
time.sleep(2)
for i in range(4 if IS_CONTROL else 1):
    assert cluster.run_cli(i, *(['propose', '--withdraw'] if IS_CONTROL else ['release']))[0] == 0
time.sleep(42)  # The checker examines a slot about 33 s after its start.
demo.send_signal(signal.SIGINT)
errors = demo.communicate(timeout=30)[1]
assert demo.returncode == 0 or 'violation' in errors, errors
report_result(demo.returncode != 0, f'exit status: expected 0, got {demo.returncode}. {errors[:330]}')
