#!/usr/bin/python3
"""`gridpact order` goes through a reverse proxy. The controller is killed after it has offered the order, so the proxy replies 502.
Expected: the CLI says that the command may still take effect, because it does. In the control, the proxy closes the connection instead."""
import http.server
import json
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, API_PORT
from harness.timing import sleep_until_offset, start_thread

cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
origin, proxy_index = 6, 100


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get('Content-Length', 0)))
        if body:
            start_thread(lambda: (sleep_until_offset(150), cluster.kill_nodes([origin])))
        headers = {key: value for key, value in self.headers.items() if key.startswith('Gridpact')}
        status, reply = cluster.http.send_request(origin, self.command, self.path, json.loads(body) if body else None, headers=headers)
        if status or not IS_CONTROL:
            self.send_response(status or 502)
            self.end_headers()
            self.wfile.write(json.dumps(reply).encode() if status else b'<html>502 Bad Gateway</html>')

    do_PUT = do_GET

    def log_message(self, *_):
        pass


start_thread(http.server.HTTPServer(('127.0.0.1', API_PORT + proxy_index), Proxy).serve_forever)
time.sleep(2)
sleep_until_offset(20)
result = cluster.cli.run_with_address(proxy_index, 'order', 60000, check=False)
time.sleep(2)
output = cluster.modbus.read_output(0)
assert output.kilowatts == 60000, f'output={output}, expected that the order took effect'
report_result(result.exit_status != 0 and 'may still take effect' not in result.text, f'the order shed 60000 kW; expected "may still take effect", got {result.text!r}')
