#!/usr/bin/python3
"""An edit lowers the total sheddable load from 500,000 to 20,000 kW. An operator then orders 400,000 kW.
Expected: the reply and the status give the shortfall of 380,000 kW.

Usage: BINARY [--control]. The control changes no load."""
import re

from harness.scenarios.loads import LoadCluster
from harness.script import IS_CONTROL, report_result

cluster = LoadCluster()
assert IS_CONTROL or cluster.apply_loads([4000] * 5).exit_status == 0
texts = [cluster.cli.run_with_id(0, *arguments).stdout for arguments in (['order', 400000], ['status'])]
print(*texts, sep='\n')
is_stated = [bool(re.search('SHORTFALL.*380,000 kW', text)) for text in texts]
report_result(is_stated != [not IS_CONTROL] * 2, f'is_stated={is_stated}, with shares of {sum(cluster.read_shares())} kW')
