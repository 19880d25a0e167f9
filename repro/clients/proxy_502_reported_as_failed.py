#!/usr/bin/python3
"""`gridpact order` goes through a reverse proxy. The controller is killed after it has offered the order, so the proxy replies 502.
Expected: the CLI says that the command may still take effect, because it does. In the control, the proxy closes the connection instead."""
from harness import *
import http.server

cluster = Cluster(7, 2)
cluster.start_nodes(cluster.ids)
cluster.wait_for_output(0)
origin, proxy_index = 6, 100


class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.rfile.read(int(self.headers.get('Content-Length', 0)))
        if body:
            start_thread(lambda: (sleep_until_offset(150), cluster.kill_nodes([origin])))
        headers = {key: value for key, value in self.headers.items() if key.startswith('Gridpact')}
        status, reply = cluster.send_request(origin, self.command, self.path, json.loads(body) if body else None, headers=headers)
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
exit_status, text = cluster.run_cli(proxy_index, 'order', 60000)
time.sleep(2)
output = cluster.read_output(0)
assert output[0] == 60000, f'output={output}, expected that the order took effect'
report_result(exit_status != 0 and 'may still take effect' not in text, f'the order shed 60000 kW; expected "may still take effect", got {text!r}')
