#!/usr/bin/python3
"""A blocked controller restarts. Its IEC 104 master reconnects, and repeats 50,000 kW until that is confirmed (docs/wiring.md).
Expected: no confirmation while the site is blocked, so the master's repetition sheds 50,000 kW after the unblock."""
from harness import *

cluster = Cluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
site, observer, confirmation_times = 6, 0, []
assert cluster.run_cli(observer, 'block', site)[0] == 0, 'the block failed'
time.sleep(2)


def run_master():
    master, deadline = None, time.time() + 20
    while not confirmation_times and time.time() < deadline:
        try:
            master = master or IEC104Master(site)
            if master.send_setpoint(50000):
                confirmation_times.append(time.time())
        except OSError:
            master = None
        time.sleep(0.05)


start_thread(run_master)
time.sleep(1)
if not IS_CONTROL:
    cluster.kill_nodes([site], signal.SIGTERM)
    time.sleep(1)
    sleep_until_offset(20)
    cluster.start_nodes([site])
time.sleep(4)
unblock_time = time.time()
assert cluster.run_cli(observer, 'unblock', site)[0] == 0, 'the unblock failed'
time.sleep(4)
print(cluster.run_cli(site, 'audit', '--last', 2)[1])
is_confirmed_while_blocked, output = bool(confirmation_times) and confirmation_times[0] < unblock_time, cluster.read_output(observer)
report_result(is_confirmed_while_blocked or output[0] != 50000,
              f'expected confirmed_while_blocked=False and 50000 kW after the unblock, got {is_confirmed_while_blocked} and {output[0]} kW')
