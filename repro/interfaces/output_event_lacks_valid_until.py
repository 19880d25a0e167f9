#!/usr/bin/python3
"""Expected: an `output` event with valid=true has valid_until, as in the status. The control reads /v1/output instead."""
import json
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS
from harness.timing import start_thread

cluster = Cluster(3, 1, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
if IS_CONTROL:
    outputs = [cluster.http.get_json(0, '/v1/output')['output']]
else:
    start_thread(lambda: (time.sleep(1), cluster.http.put_proposal(0, 70000)))
    outputs = [json.loads(cluster.cli.run_with_address(0, 'watch', '--type', 'output', '--count', 1, '--json', check=False).text)['output']]
assert outputs[0]['valid'], f'output={outputs[0]}, expected a valid one'
report_result(outputs[0]['valid_until'] is None, f'valid_until of a valid output: expected a time, got {outputs[0]["valid_until"]}')
