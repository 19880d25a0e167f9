#!/usr/bin/python3
"""Site 4 enters maintenance directly after it has applied an order.
Expected (G12): it keeps its share, and the fleet view has no shortfall. --control waits for 5 s before the maintenance."""
import time

from harness.scenarios.loads import LoadCluster
from harness.script import IS_CONTROL, report_result

ORDER_KW, SITE = 50000, 4
cluster = LoadCluster()
time.sleep(4)
cluster.cli.run_with_id(0, 'order', ORDER_KW)
cluster.wait_for_output(ORDER_KW)
time.sleep(5 * IS_CONTROL)
cluster.cli.run_with_id(SITE, 'maintenance', 'on')
time.sleep(3)
fleet = cluster.http.get_json(0, '/v1/fleet')
report_result((fleet['shed_kw'], fleet['shortfall_kw']) != (ORDER_KW, 0),
              f'shed_kw={fleet["shed_kw"]} and shortfall_kw={fleet["shortfall_kw"]}, expected {ORDER_KW} and 0')
