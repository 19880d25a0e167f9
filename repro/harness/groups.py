"""A cluster with load groups."""
from collections.abc import Mapping

from harness.cluster import Cluster
from harness.http_client import JSONObject
from harness.settings import API_PORT, ClientSettings
from harness.timing import poll_until

SITE_LOAD_KW = 20000
NORTH, SOUTH, EAST = [0, 1, 2, 3], [4, 5, 6, 7], [8, 9]
# The numbers of the groups in the field protocols. Site 3 may raise North/Pocket, which has sites 2 and 3, to 30 MW.
NORTH_ID, POCKET_ID = 1, 2
GROUPS = """groups:
  North: {id: 1}
  North/Pocket: {id: 2, raise_sites: [3], max_kw: 30000}
  South: {id: 3}
  East: {id: 4}
"""


class GroupCluster(Cluster):
    """Ten sites of 20 MW in the groups North, South and East."""

    def __init__(self, clients: ClientSettings) -> None:
        super().__init__(10, 2, ['--sheddable-kw', SITE_LOAD_KW], clients=clients)
        text = self.read_cluster_file()
        for i in self.ids:
            name = 'North/Pocket' if i in (2, 3) else 'North' if i in NORTH else 'South' if i in SOUTH else 'East'
            address = f':{API_PORT + i}\''
            assert address in text, f'the cluster file has no address={address}: {text}'
            text = text.replace(address, f'{address}, groups: [{name}]')
        self.edit_cluster_file(lambda _: text + GROUPS)
        self.faults: list[str] = []

    def check_equal(self, subject: str, actual: object, expected: object) -> None:
        if actual != expected:
            self.faults.append(f'{subject}: expected {expected}, got {actual}')

    def read_groups(self, i: int) -> dict[str, JSONObject]:
        return {group['name']: group for group in self.http.get_json(i, '/v1/groups')['groups']}

    def read_shares_kw(self) -> dict[int, int]:
        """Return the shares above 0 kW that the running sites show to their equipment."""
        shares_kw = {i: self.modbus.read_share_kw(i) for i in self.processes}
        return {i: kilowatts for i, kilowatts in shares_kw.items() if kilowatts}

    def check_shares(self, subject: str, expected_kw: Mapping[int, int], timeout_s: float = 2) -> None:
        poll_until(lambda: self.read_shares_kw() == expected_kw, timeout_s)
        self.check_equal(subject, self.read_shares_kw(), expected_kw)
