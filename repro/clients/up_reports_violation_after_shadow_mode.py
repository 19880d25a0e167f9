#!/usr/bin/python3
"""On `gridpact up`, the commissioning of docs/wiring.md: enter shadow mode, propose 70,000 kW, and leave shadow mode, which ends
the proposal (docs/policy.md). Expected: no violation, and exit status 0. The control stays in shadow mode."""
from harness import *

cluster = Cluster(3, 1)  # Only its client methods are used.
demo = subprocess.Popen([cluster.binary, 'up', '--controllers', '9', '--base-port', str(API_PORT), '--dashboard-port', str(API_PORT - 1)],
                        stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
atexit.register(demo.terminate)
wait_until(lambda: cluster.get_json(-1, '/dashboard/snapshot'), 40)
time.sleep(2)
cluster.apply_configuration(0, lambda text: text.replace('shadow: false', 'shadow: true'))
assert cluster.put_proposal(0, 70000)[0] == 200
time.sleep(3)
if not IS_CONTROL:
    cluster.apply_configuration(0, lambda text: text.replace('shadow: true', 'shadow: false'))
time.sleep(42)  # The checker examines a slot about 33 s after its start.
demo.send_signal(signal.SIGINT)
errors = demo.communicate(timeout=30)[1]
assert demo.returncode == 0 or 'violation' in errors, errors
report_result(demo.returncode != 0, f'exit status: expected 0, got {demo.returncode}. {errors[:330]}')
