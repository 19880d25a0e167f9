"""Programs of other authors that check the DNP3 outstation: dscsystems' dnp3-master, and tshark.

dnp3-master has the GPL, so it runs only as a separate program. .ci/run installs both.
"""
import csv
import json
import os
import subprocess
import tempfile
import urllib.request

from harness.capture import Capture
from harness.cluster import Cluster
from harness.script import run_program
from harness.settings import DNP3_PORT

MASTER_BINARY = os.path.join(run_program('go', 'env', 'GOPATH').strip(), 'bin', 'dnp3-master')
MASTER_HTTP_PORT = 26000


def operate_control(i: int, *arguments: object) -> str:
    """Select and operate at controller i on a new connection. Return 'SUCCESS', or else the master's output."""
    command = [MASTER_BINARY, '-host', f'127.0.0.1:{DNP3_PORT + i}', 'operate', *map(str, arguments)]
    result = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    return result.stdout if result.returncode else 'SUCCESS'


class PollingMaster:
    """A dnp3-master that follows controller i until the script exits. settings are keys of its site in its file."""

    def __init__(self, cluster: Cluster, i: int, **settings: object) -> None:
        self.directory, self.address = tempfile.mkdtemp(dir=cluster.directory), f'127.0.0.1:{MASTER_HTTP_PORT + i}'
        with open(f'{self.directory}/sites.yaml', 'w') as file:
            json.dump({'sites': [{'name': 'site', 'host': f'127.0.0.1:{DNP3_PORT + i}', 'address': 10, **settings}]}, file)
        process = subprocess.Popen([MASTER_BINARY, '-q', '-config', file.name, '-record', self.directory, '-listen', self.address])
        cluster.cleanup.callback(process.kill)

    def get_json(self, path: str) -> list[dict[str, str]]:
        try:
            with urllib.request.urlopen(f'http://{self.address}{path}') as reply:
                return list(json.load(reply) or [])
        except OSError:
            return []

    def read_points(self, point_type: str) -> dict[int, str]:
        """Return the values of type 'Analog' or 'Binary' that have no flag but ONLINE, by index."""
        return {int(point['index']): point['value'] for point in self.get_json('/points')
                if point['type'] == point_type and point['quality'] == 'ONLINE'}

    def list_output_events_kw(self) -> list[int]:
        """Return the successive values in the events of analog input 0."""
        with open(f'{self.directory}/events.csv') as file:
            values = [round(float(row['value'])) for row in csv.DictReader(file) if (row['type'], row['index']) == ('Analog', '0')]
        return [value for index, value in enumerate(values) if index == 0 or value != values[index - 1]]


class DNP3Capture(Capture):
    """Records the DNP3 connections of a cluster."""

    def __init__(self, cluster: Cluster) -> None:
        ports = f'{DNP3_PORT}-{DNP3_PORT + len(cluster.ids) - 1}'
        super().__init__(cluster, 'lo', f'tcp portrange {ports}', ['-d', f'tcp.port=={ports},dnp3'])

    def list_errors(self) -> list[str]:
        """Return the payload of each packet that is no DNP3, or in which tshark finds an error."""
        return self.list_fields(
            'tcp.len > 0 && !tcp.analysis.retransmission && !dnp3 || dnp3 && (_ws.malformed || _ws.expert.severity == error'
            ' || dnp3.hdr.CRC.incorrect || dnp3.data_chunk.CRC.incorrect || dnp3.al.unknown_data_chunk || dnp3.al.fragment.error'
            ' || dnp3.tr.fin == 1 && !dnp3.al.func'
            ' || dnp3.unknown_object || dnp3.invalid_length || dnp3.num_items_neg || dnp3.num_items_invalid)', 'tcp.payload')
