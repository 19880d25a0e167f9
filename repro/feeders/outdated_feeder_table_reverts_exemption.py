#!/usr/bin/python3
"""Operator A copies the feeder table. Operator B then makes the feeder Hospital exempt. A updates every nominal_kw in
the outdated copy, and applies it with `config apply --feeders`. 20,000 kW are then ordered.

Expected: A's file is refused because it would revert B's change, or the exemption stays. The breaker of Hospital stays
closed. --control leaves the nominal_kw of Hospital unedited in A's file, which is then refused.
"""
import time

from harness.http_gateways import Gateways, create_feeder_cluster, format_table, generate_rows
from harness.script import IS_CONTROL, report_result
from harness.timing import wait_until

ORDER_KW, HOSPITAL_SITE = 20000, 1
rows = [(i, 'Hospital' if (i, point) == (HOSPITAL_SITE, 0) else name, nominal_kw, priority, point)
        for i, name, nominal_kw, priority, point in generate_rows(site_count=3, feeder_count=3)]
cluster = create_feeder_cluster(3, 1, rows)
gateways = Gateways(cluster, rows)
cluster.start_and_wait_for_output(0)

exempt_rows = [(i, name, nominal_kw, 'exempt' if name == 'Hospital' else priority, point) for i, name, nominal_kw, priority, point in rows]
cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', cluster.write_file('operator-b.csv', format_table(exempt_rows)))
winter_rows = [(i, name, nominal_kw if IS_CONTROL and name == 'Hospital' else nominal_kw + 500, priority, point)
               for i, name, nominal_kw, priority, point in rows]
path = cluster.write_file('operator-a.csv', format_table(winter_rows))
result = cluster.cli.run_with_address(0, 'config', 'apply', '--feeders', path, check=False)
print(f'outdated table: exit_status={result.exit_status}')

cluster.cli.run_with_address(0, 'order', ORDER_KW)
wait_until(lambda: gateways.sum_off_kw() >= ORDER_KW)
time.sleep(1)
hospital = gateways.breakers[HOSPITAL_SITE, 0]
report_result(hospital.operation_times_s, f'Hospital: expected command=none and is_open=False, got command={hospital.command} and is_open={hospital.is_open}')
