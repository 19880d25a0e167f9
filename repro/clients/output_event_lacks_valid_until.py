#!/usr/bin/python3
"""Expected: an `output` event with valid=true has valid_until, as in the status. The control reads /v1/output instead."""
from harness import *

cluster = Cluster(3, 1)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
if IS_CONTROL:
    outputs = [cluster.get_json(0, '/v1/output')['output']]
else:
    start_thread(lambda: (time.sleep(1), cluster.put_proposal(0, 70000)))
    outputs = [json.loads(cluster.run_cli(0, 'watch', '--type', 'output', '--count', 1, '--json')[1])['output']]
assert outputs[0]['valid'], f'output={outputs[0]}, expected a valid one'
report_result(outputs[0]['valid_until'] is None, f'valid_until of a valid output: expected a time, got {outputs[0]["valid_until"]}')
