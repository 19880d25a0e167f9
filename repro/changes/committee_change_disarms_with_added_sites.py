#!/usr/bin/python3
"""Three sites without a load were added and do not run yet (max_excluded = 2). Datagrams are dropped for 400 ms at the start slot of a later committee change.

Expected (G21, C6; docs/architecture.md: added sites count toward max_excluded only "after a restart of the whole cluster"): service returns, and a request is shed.
--control: the same outage comes 3 s after the start slot.
"""
from harness import *

cluster = Cluster(7, 1, ['--sheddable-kw', '20000'])
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
document = cluster.show_configuration(0)
for _ in range(3):
    add_entry(document, sheddable_kw=0)
exit_status, text = cluster.try_configuration(0, document)
if exit_status != 0:
    report_result(False, 'expected a refusal or a valid output, got ' + text.splitlines()[-1])
cluster.wait_until_stable(0)

change = start_thread(cluster.try_configuration, 0, cluster.show_configuration(0) | {'committee': [0, 1, 2, 3, 5]})


def read_start_slot():
    """Return the start slot of epoch 3, which is stored in advance, or None."""
    match = re.search(r'epoch 3: from slot (\d+)', cluster.run_checked('config', 'log', '--data-dir', cluster.get_data_directory(0)))
    return match and int(match[1])


wait_until(read_start_slot)
time.sleep(read_start_slot() / 4 + (3 if IS_CONTROL else -0.3) - time.time())
cluster.drop_all_datagrams()
time.sleep(0.4)
cluster.clear_rules()
change.join()
time.sleep(3)
assert cluster.put_proposal(1, 50000)[0] == 200
is_shed = poll_until(lambda: cluster.has_output(50000), 30)
cluster.print_statuses([0])
report_result(not is_shed, f'expected (output_kw, valid)=(50000, True) within 30 s of the request, got {cluster.read_output(0)}')
