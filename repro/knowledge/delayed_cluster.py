"""A running cluster whose links are repeatedly slower than declared."""
from harness import *


class DelayedCluster(Cluster):
    def __init__(self, size: int, max_faults: int) -> None:
        self.network = Network()
        super().__init__(size, max_faults)
        self.highest_stride = 1
        self.start_nodes(self.ids)
        self.wait_for_output(0)

    def cycle_overloads(self, cycle_count: int) -> None:
        """Raise the delay twice and end it, cycle_count times. With --control, only wait."""
        generator = random.Random(1)
        for _ in range(cycle_count):
            for rules, duration_s in (([{'delay_ms': 130}], 4), ([{'delay_ms': 250}], 12), ([], 8)):
                self.network.set_rules([] if IS_CONTROL else rules)
                time.sleep(duration_s + generator.random())
                self.highest_stride = max(self.highest_stride, self.get_status(0).get('stride_slots', 1))
