#!/usr/bin/python3
"""56 sites have declared links of 512 kbit/s. 17 of them hold 10,000 kW and restart, and their masters do not write again.
The other 39, which never restart, request 80,000 kW, and 5 s later 30,000 kW. Each write gets a normal reply.
Expected: the output falls to 30,000 kW within 15 s, because no site has held or inherited more.
--control restarts only 16 of the 17."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.timing import poll_until, run_in_parallel

cluster = Cluster(56, 2, ['--rate-kbit-s', 512])
low_holders = cluster.ids[-17:]
high_holders = cluster.list_others(low_holders)


def write_proposals(ids: list[int], kilowatts: int) -> None:
    confirmed_ids = []

    def write_proposal(i: int) -> None:
        cluster.modbus.write_confirmed_proposal(i, kilowatts)
        confirmed_ids.append(i)

    run_in_parallel(write_proposal, ids)
    assert len(confirmed_ids) == len(ids), f'kilowatts={kilowatts}: only ids={confirmed_ids} were confirmed'


cluster.start_and_wait_for_output(0)
time.sleep(3)
write_proposals(low_holders, 10000)
time.sleep(5)
restarted_sites = low_holders[:16] if IS_CONTROL else low_holders
cluster.kill_nodes(restarted_sites)
cluster.start_nodes(restarted_sites)
cluster.wait_for_output(10000)
time.sleep(4)
write_proposals(high_holders, 80000)
cluster.wait_for_output(80000)
time.sleep(5)
write_proposals(high_holders, 30000)
has_fallen = poll_until(lambda: cluster.http.get_output_kw(0) == 30000, 15)
status = cluster.http.get_status(0)
inherited_kw = {bound['setpoint_kw'] for bound in status['bounds'] if bound['site']['id'] in restarted_sites}
report_result(not has_fallen, f'expected 30000 kW, got {status["output"]["setpoint_kw"]} kW; the restarted sites have bounds of {inherited_kw} kW')
