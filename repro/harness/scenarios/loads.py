"""A cluster whose sites have sheddable loads, for checks of shares and event reports."""
import time

from harness import firewall
from harness.cli import CommandResult
from harness.cluster import Cluster
from harness.http_client import JSONObject
from harness.settings import API_PORT
from harness.timing import get_slot, wait_until


class LoadCluster(Cluster):
    """Five running controllers with max_faults=1, each with a sheddable load of 100,000 kW."""

    def __init__(self, *init_flags: str) -> None:
        super().__init__(5, 1, ['--sheddable-kw', '100000', *init_flags])
        self.start_and_wait_for_output(0)
        time.sleep(2)
        self.first_slot = get_slot()

    def apply_loads(self, loads_kw: list[int]) -> CommandResult:
        rows = ''.join(f'controller-{i},127.0.0.1:{API_PORT + i},zone-0,{loads_kw[i]}\n' for i in self.ids)
        path = self.write_file('inventory.csv', 'name,address,zone,sheddable_kw\n' + rows)
        return self.cli.run_with_id(0, 'config', 'apply', path, check=False)

    def read_shares(self) -> list[int]:
        return [self.modbus.read_share_kw(i) for i in self.ids]

    def count_out_node(self, i: int) -> None:
        """Partition controller i, and wait until controller 0 has applied a slot that counts it out."""
        firewall.isolate_nodes([i])
        wait_until(lambda: i in self.http.get_status(0)['counted_out'])
        time.sleep(1)

    def read_balance(self, i: int) -> dict[str, int]:
        """Return the sums of controller i's balance that are not 0."""
        balance = self.http.get_status(i).get('balance', {})
        return {key: value for key, value in balance.items() if key != 'sites' and value}

    def read_event(self) -> JSONObject:
        """Return the JSON event report from the start until now."""
        time.sleep(1)
        return self.cli.read_report(self.first_slot, get_slot() - 2)[1]
