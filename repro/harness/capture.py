"""A packet capture that tshark decodes."""
import os
import pathlib
import signal
import subprocess
from collections.abc import Sequence

from harness.cluster import Cluster
from harness.script import run_program
from harness.timing import wait_until


class Capture:
    """Records from its construction until the first call of list_fields."""

    def __init__(self, cluster: Cluster, interface: str, capture_filter: str, tshark_flags: Sequence[str] = ()) -> None:
        self.path, self.tshark_flags = f'{cluster.directory}/{interface}.pcap', tshark_flags
        with open(self.path, 'wb') as file:
            self.process = subprocess.Popen(['tcpdump', '-i', interface, '--immediate-mode', '-s', '4096', '-B', '32768', '-U', '-w', '-',
                                             capture_filter], stdout=file, stderr=subprocess.DEVNULL)
        cluster.cleanup.callback(self.process.kill)
        wait_until(lambda: os.path.getsize(self.path) > 0)

    def wait_for_bytes(self, content: bytes) -> None:
        """Return once the file has content. tcpdump discards the packets that it has not read when it ends."""
        wait_until(lambda: content in pathlib.Path(self.path).read_bytes())

    def list_fields(self, display_filter: str, *fields: str) -> list[str]:
        """Return a line for each packet that matches display_filter. Tabs separate the fields, and commas the values of one."""
        self.process.send_signal(signal.SIGINT)
        self.process.wait()
        return run_program('tshark', '-r', self.path, *self.tshark_flags, '-Y', display_filter, '-T', 'fields',
                           *(f'-e{field}' for field in fields)).splitlines()
