"""A running cluster whose sites serve HTTP, Modbus and IEC 104."""
from collections.abc import Callable, Iterable

from harness import *

sys.path.append(os.path.dirname(os.path.abspath(__file__)) + '/../leads')
from iec104 import IEC104_PORT, IEC104Master


def set_policy(text: str, policy: str) -> str:
    return re.sub(r'(?m)^policy:.*\n(?: +.*\n)*', '', text) + f'policy: {{{policy}}}\n'


def set_sources(text: str, i: int, sources: str) -> str:
    return re.sub(rf'({{id: {i},.*)}}', lambda match: re.sub(r', sources: \[[^]]*]', '', match[1]) + f', sources: {sources}}}', text)


def set_max_excluded(text: str, count: int) -> str:
    return re.sub(r'(?m)^max_excluded.*', f'max_excluded: {count}', text)


def run_in_parallel(function: Callable[[int], object], ids: Iterable[int]) -> None:
    for thread in [start_thread(function, i) for i in ids]:
        thread.join()


class HoldCluster(Cluster):
    def __init__(self, size: int = 7, max_faults: int = 2, policy: str = '', node_flags: Iterable[str] = (),
                 edit_text: Callable[[str], str] = str, init_flags: Iterable[str] = ()) -> None:
        super().__init__(size, max_faults, init_flags)
        self.common_flags = list(node_flags)
        text = edit_text(set_policy(open(self.directory + '/cluster.yaml').read(), policy))
        with open(self.directory + '/cluster.yaml', 'w') as cluster_file:
            cluster_file.write(text)
        self.start_nodes(self.ids)
        self.wait_for_output(0)

    def start_nodes(self, ids: Iterable[int], file_name: str = 'cluster.yaml') -> None:
        for i in ids:
            self.node_flags = ['--iec104-listen', f'127.0.0.1:{IEC104_PORT + i}', *self.common_flags]
            super().start_nodes([i], file_name)

    def write_modbus(self, i: int, kilowatts: int) -> None:
        """Repeat the write until it is protected."""
        wait_until(lambda: self.write_proposal(i, kilowatts) == 0)

    def write_iec104(self, i: int, kilowatts: int) -> None:
        """Repeat the command until it is protected."""
        master = IEC104Master(i)
        with master.socket:
            wait_until(lambda: master.send_setpoint(kilowatts))

    def get_output(self) -> int:
        return self.read_output(0)[0]

    def report_output(self, expected_kw: int) -> None:
        summary = self.get_summary(0)
        report_result(summary['output_kw'] != expected_kw, f'expected output_kw={expected_kw}, got {summary}')
