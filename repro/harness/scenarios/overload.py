"""A running cluster whose links are repeatedly slower than declared."""
import random
import time

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.script import IS_CONTROL
from harness.settings import HTTP_ONLY_SHORT_TIMEOUT


class DelayedCluster(Cluster):
    def __init__(self, size: int, max_faults: int) -> None:
        self.network = Network()
        super().__init__(size, max_faults, clients=HTTP_ONLY_SHORT_TIMEOUT)
        self.highest_stride = 1
        self.start_and_wait_for_output(0)

    def cycle_overloads(self, cycle_count: int) -> None:
        """Raise the delay twice and end it, cycle_count times. With --control, only wait."""
        generator = random.Random(1)
        for _ in range(cycle_count):
            for delay_ms, duration_s in ((130, 4), (250, 12), (0, 8)):
                self.network.set_rules([LinkRule(delay_ms=delay_ms)] if delay_ms and not IS_CONTROL else [])
                time.sleep(duration_s + generator.random())
                self.highest_stride = max(self.highest_stride, self.http.get_status(0).get('stride_slots', 1))
