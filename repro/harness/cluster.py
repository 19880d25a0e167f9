"""The controller processes of a cluster."""
import atexit
import contextlib
import json
import re
import shutil
import signal
import subprocess
from collections.abc import Collection, Iterable, Sequence

from harness.cli import CommandLine
from harness.disks import Disks
from harness.http_client import HTTPClient
from harness.installation import Installation
from harness.modbus import ModbusMaster
from harness.script import BINARY
from harness.settings import API_PORT, DNP3_PORT, IEC104_PORT, MODBUS_OUTPUTS, MODBUS_PORT, ClientSettings
from harness.timing import poll_until
from harness.wall_clock import WallClock, start_process


class Cluster(Installation):
    """Runs `gridpact init`, and starts no controller. Its processes, mounts and files are removed at exit.

    Where ids is optional, the default is every running controller.
    """

    def __init__(self, size: int, max_faults: int, init_flags: Sequence[object] = (), binary: str = BINARY,
                 clients: ClientSettings = MODBUS_OUTPUTS) -> None:
        super().__init__(size, binary)
        self.clients = clients
        self.http, self.modbus = HTTPClient(clients), ModbusMaster(clients.modbus_timeout_s)
        self.cli, self.disks = CommandLine(self, clients.cli_timeout_s), Disks(self)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        # The arguments before and after those of every `gridpact node` that starts afterwards.
        self.command_prefix: list[str] = []
        self.node_flags: list[str] = []
        # The callbacks run in reverse order.
        self.cleanup = contextlib.ExitStack()
        self.cleanup.callback(shutil.rmtree, self.directory, ignore_errors=True)
        self.cleanup.callback(self.disks.unmount_all)
        self.cleanup.callback(self.kill_nodes)
        self.cleanup.callback(self.disks.unfreeze_all)
        atexit.register(self.cleanup.close)
        size_flags = [] if '--inventory' in init_flags else ['--controllers', size]
        self.cli.run_command('init', '--dir', self.directory, *size_flags, '--max-faults', max_faults,
                             '--base-port', API_PORT, *init_flags)
        match = re.search(r'committee: (\[[^]]*])', self.read_cluster_file())
        # The committee of the first epoch.
        self.committee: list[int] = json.loads(match[1]) if match else []

    def list_others(self, ids: Collection[int]) -> list[int]:
        return [i for i in self.ids if i not in ids]

    def start_nodes(self, ids: Iterable[int], *, flags: Sequence[str] = (), config_path: str = '',
                    clock_offset_s: float = 0) -> None:
        for i in ids:
            command = [*self.command_prefix, self.binary, 'node', '--config', config_path or self.config_path,
                       '--id', str(i), '--data-dir', self.get_data_directory(i)]
            if self.clients.has_modbus:
                command += ['--modbus-listen', f'127.0.0.1:{MODBUS_PORT + i}']
            if self.clients.has_iec104:
                command += ['--iec104-listen', f'127.0.0.1:{IEC104_PORT + i}']
            if self.clients.has_dnp3:
                command += ['--dnp3-listen', f'127.0.0.1:{DNP3_PORT + i}']
            command += [*self.node_flags, *flags]
            with open(self.get_log_path(i), 'a') as log:
                self.processes[i] = start_process(command, clock_offset_s, stdout=log, stderr=log)

    def start_and_wait_for_output(self, kilowatts: int) -> None:
        """Start all controllers, and wait until each has a valid output of kilowatts."""
        self.start_nodes(self.ids)
        self.wait_for_output(kilowatts)

    def signal_nodes(self, ids: Iterable[int], signal_number: int) -> None:
        for i in ids:
            self.processes[i].send_signal(signal_number)

    def kill_nodes(self, ids: Iterable[int] | None = None, signal_number: int = signal.SIGKILL) -> list[int]:
        """Signal all of ids, wait for them, and return their exit statuses."""
        ids = list(self.processes if ids is None else ids)
        self.signal_nodes(ids, signal_number)
        return [self.processes.pop(i).wait() for i in ids]

    def stop_nodes(self, ids: Iterable[int] | None = None) -> list[int]:
        return self.kill_nodes(ids, signal.SIGTERM)

    def cut_power(self, ids: Collection[int]) -> None:
        """Kill ids, and discard the unsynced writes of their ext4 file systems."""
        self.kill_nodes([i for i in ids if i in self.processes])
        self.disks.discard_unsynced_writes(ids)

    def set_clock_offset(self, i: int, offset_s: float) -> None:
        """Step the wall clock of controller i, which must have started with a clock_offset_s other than 0."""
        WallClock(self.processes[i].pid).set_offset(offset_s)

    def read_valid_output(self, i: int) -> int | None:
        """Return the output of controller i in kW, or None if it is invalid or the controller does not reply."""
        interface = self.clients.output_interface
        output = self.modbus.read_output(i) if interface == 'modbus' else self.http.get_output(i, interface)
        return output.kilowatts if output and output.is_valid else None

    def count_valid(self, kilowatts: int, ids: Collection[int] = ()) -> int:
        return sum(self.read_valid_output(i) == kilowatts for i in ids or list(self.processes))

    def has_output(self, kilowatts: int | None = None, ids: Collection[int] = ()) -> bool:
        """Return whether each of ids has a valid output, which equals kilowatts unless that is None."""
        outputs = map(self.read_valid_output, ids or list(self.processes))
        return all(output is not None and kilowatts in (None, output) for output in outputs)

    def wait_for_output(self, kilowatts: int | None = None, ids: Collection[int] = (), timeout_s: float = 0) -> None:
        """Raise TimeoutError unless has_output becomes true within timeout_s, by default clients.wait_timeout_s."""
        timeout_s = timeout_s or self.clients.wait_timeout_s
        if not poll_until(lambda: self.has_output(kilowatts, ids), timeout_s, self.clients.poll_interval_s):
            differing_ids = [i for i in ids or list(self.processes) if not self.has_output(kilowatts, [i])]
            self.http.print_statuses(differing_ids[:3])
            raise TimeoutError(f'ids={differing_ids} have no valid output of {kilowatts} kW after {timeout_s} s')
