"""Runs one `gridpact node` process for each row of an inventory, on the row's loopback address."""

import contextlib
import csv
import socket
import subprocess
from dataclasses import dataclass
from pathlib import Path

from gateways import Gateway, IEC104Gateway, ModbusGateway

INVENTORY_PATH = Path(__file__).with_name("inventory.csv")


@dataclass(frozen=True)
class Site:
    id: int
    name: str
    host: str
    protocol: str
    has_relay: bool


def read_sites() -> list[Site]:
    with INVENTORY_PATH.open(newline="") as file:
        rows = list(csv.DictReader(file))
    return [Site(index, row["name"], row["address"], row["protocol"], int(row["proposal_cap_kw"]) > 0) for index, row in enumerate(rows)]


def find_free_ports(host: str, port_count: int) -> list[int]:
    listeners = [socket.create_server((host, 0)) for _ in range(port_count)]
    ports = [listener.getsockname()[1] for listener in listeners]
    for listener in listeners:
        listener.close()
    return ports


class Cluster:
    """Writes a cluster file into directory. The caller must call stop_controllers."""

    def __init__(self, binary: str, directory: Path, policy_flags: list[str]) -> None:
        self.sites = read_sites()
        self.control_port, self.modbus_port, self.iec104_port = find_free_ports(self.sites[0].host, 3)
        self._binary = binary
        self._directory = directory
        self._processes: dict[Site, subprocess.Popen[bytes]] = {}
        flags = [f"--dir={directory}", f"--inventory={INVENTORY_PATH}", "--max-faults=2", f"--base-port={self.control_port}"]
        self._run_binary("init", *flags, *policy_flags)

    def _run_binary(self, *arguments: str) -> None:
        result = subprocess.run([self._binary, *arguments], capture_output=True, text=True, check=False)
        if result.returncode != 0:
            raise ChildProcessError(f"gridpact {arguments[0]} exited with status {result.returncode}: {result.stderr.strip()}")

    def start_controller(self, site: Site, *extra_flags: str) -> None:
        flags = [
            f"--config={self._directory / 'cluster.yaml'}",
            f"--id={site.id}",
            f"--data-dir={self._directory / site.name}",
            f"--api-listen={site.host}:{self.control_port}",
            f"--modbus-listen={site.host}:{self.modbus_port}",
            f"--iec104-listen={site.host}:{self.iec104_port}",
        ]
        with (self._directory / f"{site.name}.log").open("ab") as log:
            self._processes[site] = subprocess.Popen([self._binary, "node", *flags, *extra_flags], stderr=log)

    def kill_controller(self, site: Site) -> None:
        process = self._processes.pop(site)
        process.kill()
        process.wait()

    def open_gateway(self, site: Site) -> contextlib.AbstractContextManager[Gateway]:
        """Connects to the controller of site with the protocol that the inventory names."""
        if site.protocol == "modbus":
            return contextlib.closing(ModbusGateway(site.host, self.modbus_port))
        return contextlib.closing(IEC104Gateway(site.host, self.iec104_port))

    def run_command(self, site: Site, *arguments: str) -> None:
        """Runs a client command against the HTTP API of site."""
        self._run_binary(*arguments, f"--address={site.host}:{self.control_port}")

    def stop_controllers(self) -> None:
        for process in self._processes.values():
            process.terminate()
        for process in self._processes.values():
            process.wait()
        self._processes.clear()
