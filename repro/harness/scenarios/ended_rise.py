"""A request from the first slots of an outage, which ends before the repair."""
import time
from collections.abc import Sequence

from harness import firewall
from harness.cluster import Cluster
from harness.timing import sleep_until_offset


def run_outage_with_ended_request(cluster: Cluster, cut_sites: Sequence[int], writer: int, request_kw: int) -> None:
    """Isolate cut_sites. writer asks for request_kw 0.1 s later, for 1.5 s. Return 5 s after that, without a repair."""
    sleep_until_offset(100)
    firewall.isolate_nodes(cut_sites)
    time.sleep(0.1)
    print('reply to the request:', cluster.modbus.write_proposal(writer, request_kw))
    time.sleep(1.5)
    print('reply to its end:', cluster.modbus.write_proposal(writer, 0))
    time.sleep(5)
