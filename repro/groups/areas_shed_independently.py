#!/usr/bin/python3
"""North is ordered to shed 40 MW and South 25 MW at the same time, at two sites. Then a site of North is killed, and
North is released. Expected: no other site sheds anything, refusals change nothing, the releases of the grid and of
North leave South, and the figures and the event report have all load, also that of the dead site.
--control omits the kill."""
import time

from harness.groups import NORTH, SOUTH, GroupCluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, poll_until, run_in_parallel

cluster = GroupCluster(HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
first_slot = get_slot()
orders = {0: ('40MW', '--group', 'North'), 9: ('25MW', '--group', 'South')}
run_in_parallel(lambda i: print(cluster.cli.run_with_address(i, 'order', *orders[i]).text), orders)
north_kw, south_kw = dict.fromkeys(NORTH, 10000), dict.fromkeys(SOUTH, 6250)
cluster.check_shares('both orders', north_kw | south_kw)
fleet = cluster.http.get_json(8, '/v1/fleet')
cluster.check_equal('output and shed load', (fleet['output_kw'], fleet['shed_kw']), (65000, 65000))

for arguments, exit_status, cause in [
    (('1MW', '--group', 'East,West'), 2, 'unknown group'), (('41MW', '--group', 'South,East'), 2, 'at most the load'),
    (('1MW', '--group', 'East', '--from', '2020-01-01T00:00Z'), 2, 'in the past'),
    (('1MW', '--group', 'East,North'), 1, 'only raises'),
]:
    result = cluster.cli.run_with_address(1, 'order', *arguments, check=False)
    cluster.check_equal(result.text, (result.exit_status, cause in result.text), (exit_status, True))
text = cluster.cli.run_with_address(1, 'order', 'all', '--group', 'East', '--test').text
cluster.check_equal(text, 'would shed 40000 kW more' in text, True)
text = cluster.cli.run_with_address(1, 'release').text
cluster.check_equal(text, 'REMAIN IN FORCE' in text, True)
time.sleep(3)
cluster.check_shares('after refusals, a test and a grid-wide release', north_kw | south_kw)

cluster.kill_nodes([] if IS_CONTROL else [2])
time.sleep(3)
cluster.check_equal('shed load of North', cluster.read_groups(8)['North']['shed_kw'], 40000)
print(cluster.cli.run_with_address(5, 'release', '--group', 'North').text)
cluster.check_shares('after the release of North', south_kw)
stranded_kw = 0 if IS_CONTROL else 10000
poll_until(lambda: cluster.http.get_json(8, '/v1/fleet')['stranded_kw'] == stranded_kw, 2)
cluster.check_equal('stranded load', cluster.http.get_json(8, '/v1/fleet')['stranded_kw'], stranded_kw)
loads = {name: (group['level_kw'], group['shed_kw'], group['stranded_kw'])
         for name, group in cluster.read_groups(8).items()}
cluster.check_equal('groups', (loads['North'], loads['South']), ((0, 0, stranded_kw), (25000, 25000, 0)))
for arguments in (['fleet', '--groups'], ['status'], ['audit']):
    print(cluster.cli.run_with_address(1, *arguments).text)

time.sleep(1)
stopped_directories = [] if IS_CONTROL else [cluster.get_data_directory(2)]
result, report = cluster.cli.read_report(first_slot, get_slot() - 1, *stopped_directories)
print(result.text)
cluster.check_equal('taken shares', {site['id']: site['taken_kw'] for site in report['sites'] if site['taken_kw']},
                    north_kw | south_kw)
cluster.check_equal('kept energy', report['sites'][2]['kept_mwh'] > 0, not IS_CONTROL)
last_period = report['outputs'][-1]
cluster.check_equal('last period', (last_period['output_kw'], last_period['untaken_kw'], last_period['stranded_kw']),
                    (25000, 0, stranded_kw))
applied = [(request['action'], request['groups']) for request in report['requests']
           if request['applied_at'] and 'groups' in request]
cluster.check_equal('applied requests', sorted(applied),
                    [('group_order', ['North']), ('group_order', ['South']), ('group_release', ['North'])])
report_result(bool(cluster.faults), '; '.join(cluster.faults) or 'expected and got independent areas')
