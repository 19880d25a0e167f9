#!/usr/bin/python3
"""The example's Modbus equipment (examples/under-frequency) sheds its share. Its controller loses power 0.5 s later, between a read and the relay's next write, and is back after 3 s.
The journal entry of that change is not synced yet (O15 allows 5 s), so the script puts back the journal from before it. The control link returns 2 s after the controller.

Expected (docs/wiring.md, F13): the equipment keeps its load shed until the controller is armed.
Usage: BINARY [--control]. It needs the example and its pymodbus. --control has the power fail between two reads.
"""
import contextlib
import glob
import threading
import time
import types

from harness import firewall
from harness.cluster import Cluster
from harness.example import import_example_module
from harness.script import IS_CONTROL, report_result
from harness.settings import API_PORT, HTTP_OUTPUTS, MODBUS_PORT
from harness.timing import wait_until

equipment, gateways = import_example_module('equipment'), import_example_module('gateways')

SITE = 6
cluster = Cluster(7, 1, ['--zones', '7', '--sheddable-kw', 20000], clients=HTTP_OUTPUTS)
cluster.start_and_wait_for_output(0)
is_failure_due, has_failed = threading.Event(), threading.Event()


def cut_power_if_due():
    if is_failure_due.is_set() and not has_failed.is_set():
        firewall.add_rules(f'tcp sport {MODBUS_PORT + SITE} drop', f'tcp dport {MODBUS_PORT + SITE} drop')
        cluster.kill_nodes([SITE])
        has_failed.set()


class TimedGateway(gateways.ModbusGateway):
    """Only selects the instant of the power loss."""

    def set_proposal(self, kilowatts):
        if not IS_CONTROL:
            cut_power_if_due()
        return super().set_proposal(kilowatts)

    def read_output(self):
        if IS_CONTROL:
            cut_power_if_due()
        return super().read_output()


site_equipment = equipment.Equipment(types.SimpleNamespace(open_gateway=lambda _: contextlib.closing(TimedGateway('127.0.0.1', MODBUS_PORT + SITE))),
                                     types.SimpleNamespace(name='site', has_relay=True))
site_equipment.daemon = True
site_equipment.start()
time.sleep(6)
journal = {path: open(path, 'rb').read() for path in glob.glob(cluster.get_data_directory(SITE) + '/output*')}
assert journal and cluster.http.put_proposal(0, 70000, 100000).status == 200, 'expected a journal file and HTTP 200'
wait_until(lambda: site_equipment.reading and site_equipment.reading.share_kilowatts == 10000)
first_index = len(site_equipment.observations)
time.sleep(0.5)
is_failure_due.set()
assert has_failed.wait(5), 'expected the power loss within 5 s'
for path, contents in journal.items():
    with open(path, 'wb') as file:
        file.write(contents)
time.sleep(2.5)
firewall.isolate_nodes([SITE])
cluster.start_nodes([SITE])
wait_until(lambda: cluster.http.get_output(SITE))
firewall.replace_rules(f'udp dport {API_PORT + SITE} drop')
time.sleep(4)
firewall.clear_rules()
cluster.wait_for_output(70000)
time.sleep(1)
shares_kw = [observation.reading and observation.reading.share_kilowatts for observation in site_equipment.observations[first_index:]]
report_result(0 in shares_kw, f'expected the equipment to keep 10000 kW shed, got shares_kw={shares_kw} (None is a lost connection)')
