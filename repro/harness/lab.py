"""Clusters that `gridpact run` or `gridpact up` starts."""
import atexit
import json
import os
import pathlib
import shutil
import signal
import subprocess
import tempfile
import time
from typing import NoReturn

from harness.http_client import HTTPClient, JSONObject
from harness.script import BINARY, report_result
from harness.settings import API_PORT, ClientSettings
from harness.timing import start_thread, wait_until


class LabRun:
    """Runs scenario with `gridpact run`."""

    def __init__(self, scenario: JSONObject) -> None:
        self.directory = tempfile.mkdtemp(prefix='gridpact-cluster-')
        self.ids, self.http = range(scenario['controllers']), HTTPClient(ClientSettings())
        self.slot_lines: list[str] = []
        pathlib.Path(self.directory, 'scenario.yaml').write_text(json.dumps(scenario))
        command = [BINARY, 'run', 'scenario.yaml', '--out', 'results', '--base-port', str(API_PORT), '--print-slots',
                   '--start-timeout', '120s']
        self.launcher = subprocess.Popen(command, cwd=self.directory, env=dict(os.environ, TMPDIR=self.directory),
                                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        atexit.register(self.stop_launcher)
        start_thread(self.read_slot_lines)

    def read_slot_lines(self) -> None:
        for line in self.launcher.stdout or ():
            if line.startswith('slot'):
                self.slot_lines.append(line.rstrip())

    def stop_launcher(self) -> None:
        self.launcher.terminate()
        try:
            self.launcher.wait(20)
        except subprocess.TimeoutExpired:
            self.launcher.kill()
        shutil.rmtree(self.directory, ignore_errors=True)

    def list_health(self) -> dict[int, JSONObject]:
        """Return the reply to /healthz of each controller that replies."""
        return {i: health for i in self.ids if (health := self.http.get_json(i, '/healthz'))}

    def count_armed(self) -> int:
        return sum(health.get('armed', False) for health in self.list_health().values())


class Demo:
    """Runs `gridpact up` with 9 controllers, and waits for its dashboard."""

    def __init__(self, http: HTTPClient) -> None:
        port_flags = ['--base-port', str(API_PORT), '--dashboard-port', str(API_PORT - 1)]
        self.process = subprocess.Popen([BINARY, 'up', '--controllers', '9', *port_flags],
                                        stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        atexit.register(self.process.terminate)
        wait_until(lambda: http.get_json(-1, '/dashboard/snapshot'), 40)
        time.sleep(2)

    def report_violations(self) -> NoReturn:
        """Stop the demo, and report a bug if its checker has found a violation."""
        time.sleep(42)  # The checker examines a slot about 33 s after its start.
        self.process.send_signal(signal.SIGINT)
        errors, exit_status = self.process.communicate(timeout=30)[1], self.process.returncode
        assert exit_status == 0 or 'violation' in errors, errors
        report_result(exit_status != 0, f'exit status: expected 0, got {exit_status}. {errors[:330]}')
