"""A cluster continues from older data while one site, which has later epochs, is stopped."""
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL
from harness.timing import poll_until, wait_until

ORDER_KW = 50000


def apply_change(cluster: Cluster, **keys: object) -> None:
    cluster.cli.apply_document(0, cluster.cli.show_document(0) | keys)
    cluster.http.wait_for_stage(0, 'stable')


def resume_without_site(cluster: Cluster, stopped_id: int) -> None:
    """Stop stopped_id, erase all other disks, and run `resume`. The control also erases the disk of stopped_id."""
    time.sleep(1)
    cluster.stop_nodes([stopped_id])
    cluster.kill_nodes()
    other_ids = cluster.list_others([stopped_id])
    cluster.disks.erase_data(cluster.ids if IS_CONTROL else other_ids)
    cluster.start_nodes(other_ids)
    time.sleep(4)
    wait_until(lambda: cluster.cli.run_with_address(0, 'resume', check=False).exit_status == 0
               or poll_until(cluster.has_output, 1), 30)
    cluster.wait_for_output(0)
