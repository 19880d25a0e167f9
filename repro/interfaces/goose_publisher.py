#!/usr/bin/python3
"""A site with 250 feeders publishes GOOSE, with no capability but CAP_NET_RAW. An order opens a feeder, and the controller is paused.
Expected: tshark decodes every frame without an error, and finds the ICD file's identifiers and the commands. No frame is sent during the pause.
The control omits the pause."""
import signal
import subprocess
import tempfile
import time
from urllib.parse import quote
from xml.etree import ElementTree

from harness import goose
from harness.capture import Capture
from harness.cluster import Cluster
from harness.http_client import require_success
from harness.script import IS_CONTROL, report_result, require_equal, run_program
from harness.timing import poll_until

SITE, OPENED_POINT, ORDER_KW = 0, 249, 40000
FLAGS = ['--goose-vlan', '20', '--goose-priority', '6', '--goose-mac', '01:0c:cd:01:00:2a']

with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
    table.write('site,feeder,nominal_kw,priority,point\n')
    table.writelines(f'controller-{SITE},A&B <{point}>,50000,{1 if point == OPENED_POINT else 2},{point}\n' for point in range(250))
    table.flush()
    cluster = Cluster(3, 1, ['--feeders', table.name, '--breaker-timeout', '60s'])
description = ElementTree.fromstring(cluster.cli.run_command('icd', '--config', cluster.config_path, '--id', SITE, *FLAGS).text)
FLAGS += ['--goose-interface', goose.PUBLISHER_INTERFACE]
refusal = subprocess.run(['setpriv', '--bounding-set=-all', cluster.binary, 'node', '--config', cluster.config_path, '--id', '1', '--data-dir',
                          f'{cluster.directory}/refused', *FLAGS], capture_output=True, text=True, timeout=60)
require_equal('exit status and advice without the capability', (refusal.returncode, 'goose.conf' in refusal.stderr), (2, True))

cluster.start_nodes([1, 2])
cluster.command_prefix = ['setpriv', '--bounding-set=-all,+net_raw']
cluster.start_nodes([SITE], flags=FLAGS)
cluster.wait_for_output(0)
require_equal('is sending without the interface', cluster.http.get_metric(SITE, 'gridpact_goose_sending'), 0)
goose.create_bus()
capture = Capture(cluster, goose.SUBSCRIBER_INTERFACE, 'ether dst 01:0c:cd:01:00:2a')
require_equal('is sending', poll_until(lambda: cluster.http.get_metric(SITE, 'gridpact_goose_sending') == 1, 5), True)
subscriber = goose.Subscriber(timeout_s=10)
cluster.cli.run_with_address(1, 'order', ORDER_KW)
while subscriber.receive_output_kw() != ORDER_KW:
    pass
time.sleep(2.5)
require_success(cluster.http.send_request(SITE, 'PUT', '/v1/feeders/' + quote(f'A&B <{OPENED_POINT}>'), {'breaker': 'open'}))
if not IS_CONTROL:
    cluster.signal_nodes([SITE], signal.SIGSTOP)
pause_start_s = time.time() + 0.5
time.sleep(2.5)
pause_end_s = time.time()
cluster.cli.run_with_address(1, 'release')
cluster.signal_nodes([SITE], signal.SIGCONT)
while subscriber.receive_output_kw() != 0:
    pass
time.sleep(1.5)
run_program('ip', 'link', 'set', goose.SUBSCRIBER_INTERFACE, 'down')
require_equal('stops sending without a carrier', poll_until(lambda: cluster.http.get_metric(SITE, 'gridpact_goose_sending') == 0, 5), True)

require_equal('frames with an error', capture.list_fields('!goose || _ws.malformed || _ws.expert', 'frame.number', '_ws.expert.message'), [])
expected_identifiers = set()
for address, control, data_set in zip(*(description.findall(f'.//{{*}}{name}') for name in ('GSE', 'GSEControl', 'DataSet')), strict=True):
    values = {parameter.get('type'): parameter.text or '' for parameter in address.findall('.//{*}P')}
    expected_identifiers.add('\t'.join(map(str, [
        values['MAC-Address'].replace('-', ':').lower(), int(values['VLAN-ID'], 16), values['VLAN-PRIORITY'], '0x' + values['APPID'].lower(),
        f'GRIDPACT0SHED/LLN0$GO${control.get("name")}', f'GRIDPACT0SHED/LLN0${control.get("datSet")}', control.get('appID'),
        control.get('confRev'), len(data_set)])))
require_equal('identifiers', set(capture.list_fields(
    'goose', 'eth.dst', 'vlan.id', 'vlan.priority', 'goose.appid', 'goose.gocbRef', 'goose.datSet', 'goose.goID', 'goose.confRev',
    'goose.numDatSetEntries')), expected_identifiers)
require_equal('control block count', len(expected_identifiers), 11)
require_equal('feeder name', description.findall('.//{*}LN')[-1].get('desc'), f'A&B <{OPENED_POINT}>')
require_equal('outputs', {line.split(',')[0] for line in capture.list_fields('goose.appid == 0x1000', 'goose.integer')}, {'0', str(ORDER_KW)})
last_feeder_bits = [tuple(bit in ('1', 'True') for bit in line.split(',')[-2:]) for line in capture.list_fields('goose.appid == 0x100a', 'goose.boolean')]
require_equal('has had the command to open', (True, False) in last_feeder_bits, True)
require_equal('last bits for open and close', last_feeder_bits[-1], (False, True))
times_s = [float(line) for line in capture.list_fields('goose', 'frame.time_epoch')]
paused_count = sum(pause_start_s < time_s < pause_end_s for time_s in times_s)
report_result((paused_count > 0) != IS_CONTROL, f'{len(times_s)} frames without an error, {paused_count} of them in the time of the pause')
