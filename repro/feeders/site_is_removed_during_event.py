#!/usr/bin/python3
"""During an order of 24 MW, an operator removes a running site that has shed a feeder, and then a second one that is an acceptor.

Expected: both changes succeed, no breaker of a member closes, and the members cover the order until the release. The open
feeders of the removed sites are stranded until a new table, which is accepted afterwards. --control omits the removals.
"""
import re
import time

from harness.grid import Feeder, Grid, format_feeder_table
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, wait_until

ORDER_KW = 24_000
grid = Grid(8, 1, [Feeder(site, 8000, 1 if site >= 5 else 2) for site in range(8) for _ in range(2)], ['--breaker-timeout', '3s'])
cluster = grid.cluster
grid.start_cluster()
grid.send_order(ORDER_KW)
wait_until(lambda: grid.get_fleet()['shed_kw'] == ORDER_KW)
shedding_site = grid.list_open_feeders()[0].site
removed = [] if IS_CONTROL else [shedding_site, next(i for i in cluster.committee if i not in (0, shedding_site))]
for site in removed:
    path = cluster.cli.write_edit(0, lambda text: re.sub(rf'(?m)^(.*\bid: {site},.*|  {site};.*)\n', '', text))
    result = cluster.cli.run_with_address(0, 'config', 'apply', path, check=False)
    if result.exit_status:
        report_result(True, f'expected the removal of site={site}, got {result.text}')
kept = [feeder for feeder in grid.feeders if feeder.site not in removed]


def sum_member_off_kw() -> int:
    return sum(feeder.load_kw for feeder in kept if feeder.is_open)


poll_until(lambda: sum_member_off_kw() >= ORDER_KW, 15)
time.sleep(3)
off_kw, shed_kw = sum_member_off_kw(), grid.get_fleet()['shed_kw']
closing_count = sum(not is_open for feeder in kept for _, is_open in feeder.position_changes)
grid.send_release()
is_restored = poll_until(lambda: sum_member_off_kw() == 0, 15)
stranded_kw = grid.sum_off_kw()
is_reported = poll_until(lambda: grid.get_fleet()['stranded_kw'] == stranded_kw, 20)
kept[0].nominal_kw += 100
cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('feeders.csv', format_feeder_table(kept)))
is_reported = is_reported and poll_until(lambda: grid.get_fleet()['stranded_kw'] == 0, 20)
report_result((off_kw, shed_kw, closing_count) != (ORDER_KW, ORDER_KW, 0) or not is_restored or not is_reported,
              f'expected {ORDER_KW} kW and no closing, got off_kw={off_kw} shed_kw={shed_kw} closing_count={closing_count} is_restored={is_restored} '
              f'stranded_kw={stranded_kw} is_reported={is_reported}')
