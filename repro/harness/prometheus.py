"""A Prometheus server that scrapes a cluster and evaluates alert rules."""
import json
import os
import subprocess
import urllib.request

from harness.cluster import Cluster
from harness.settings import API_PORT

LISTEN_ADDRESS, INTERVAL = '127.0.0.1:9090', '2s'


class PrometheusServer:
    def __init__(self, cluster: Cluster, rule_path: str) -> None:
        targets = [f'127.0.0.1:{API_PORT + i}' for i in cluster.ids]
        job = {'job_name': 'gridpact', 'scrape_interval': INTERVAL, 'static_configs': [{'targets': targets}]}
        config_path = cluster.write_file('prometheus.yml', json.dumps({
            'global': {'evaluation_interval': INTERVAL},
            'rule_files': [os.path.abspath(rule_path)],
            'scrape_configs': [job],
        }))
        command = ['prometheus', '--config.file', config_path, '--storage.tsdb.path', f'{cluster.directory}/tsdb',
                   '--web.listen-address', LISTEN_ADDRESS]
        process = cluster.cleanup.enter_context(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        cluster.cleanup.callback(process.kill)

    def list_alerts(self) -> list[str]:
        """Return the names of the pending and firing alerts."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(f'http://{LISTEN_ADDRESS}/api/v1/alerts', timeout=5) as response:
            return sorted({alert['labels']['alertname'] for alert in json.load(response)['data']['alerts']})
