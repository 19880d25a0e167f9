#!/usr/bin/python3
"""A primary and a standby SCADA master operate a cluster over mutual TLS, with scapy's IEC 104 codec and OpenSSL.
Expected: the primary orders and proposes; the standby reads the events from the time without a connection, lowers the
primary's proposal, and releases; a master that is no operator is refused. The control leaves out the site failure."""
import datetime
import os
import ssl

from harness.certificates import issue_certificates
from harness.cluster import Cluster
from harness.example import import_example_module
from harness.script import IS_CONTROL, report_result, require_equal
from harness.settings import ALL_PROTOCOLS, IEC104_PORT
from harness.timing import wait_until

iec104_master = import_example_module('iec104_master')
SITE, RELAY_SITE, BOUND_ADDRESS = 0, 4, 1110
cluster = Cluster(5, 1, clients=ALL_PROTOCOLS)
os.chdir(cluster.directory)


def connect_master(name: str, version: ssl.TLSVersion = ssl.TLSVersion.TLSv1_2) -> iec104_master.Master:
    context = ssl.create_default_context(cafile='ca.crt')
    context.maximum_version = version
    context.load_cert_chain(f'{name}.crt', f'{name}.key')
    return iec104_master.Master('127.0.0.1', IEC104_PORT + SITE, 10, tls_context=context)


issue_certificates('station', 'primary', 'standby', 'display')
cluster.start_nodes(cluster.list_others([SITE]))
cluster.start_nodes([SITE], flags=[
    '--iec104-tls-cert=station.crt', '--iec104-tls-key=station.key', '--iec104-tls-ca=ca.crt',
    '--iec104-tls-masters=primary,standby,display', '--iec104-operators=primary,standby',
    '--iec104-source=iec104=primary,standby', '--iec104-event-group=primary,standby'])
cluster.wait_for_output(0)

primary, display = connect_master('primary'), connect_master('display')
require_equal('order is confirmed', primary.operate_setpoint(iec104_master.ORDER_ADDRESS, 30000), True)
cluster.wait_for_output(30000)
require_equal('proposal is confirmed', primary.set_proposal(50000), True)
cluster.wait_for_output(50000)
require_equal('release and proposal of another master', (display.operate_switch(iec104_master.RELEASE_ADDRESS), display.set_proposal(0)), (False, False))
primary.interrogate_station()
primary.close()

change_times = [datetime.datetime.now(datetime.timezone.utc)]
for kilowatts in (70000, 90000):
    cluster.modbus.write_proposal(RELAY_SITE, kilowatts)
    cluster.wait_for_output(kilowatts)
    change_times.append(datetime.datetime.now(datetime.timezone.utc))
standby = connect_master('standby', ssl.TLSVersion.TLSv1_3)
standby.interrogate_station()
first_time_tags = {point.value: point.time_tag for address, point in reversed(standby.events) if address == iec104_master.OUTPUT_ADDRESS}
first_time_tags.pop(50000, None)  # Its quality can have changed.
require_equal('buffered outputs', sorted(first_time_tags), [70000, 90000])
times = [change_times[0], first_time_tags[70000], change_times[1], first_time_tags[90000], change_times[2]]
require_equal('order of the time tags', times, sorted(times))

if IS_CONTROL:
    cluster.modbus.write_proposal(RELAY_SITE, 0)
else:
    cluster.kill_nodes([RELAY_SITE])
    wait_until(lambda: standby.interrogate_station() and standby.points[BOUND_ADDRESS].value)
    require_equal('release of absent sites is confirmed', standby.operate_switch(iec104_master.RELEASE_ABSENT_ADDRESS), True)
cluster.wait_for_output(50000)
require_equal('lower proposal is confirmed', standby.set_proposal(0), True)
cluster.wait_for_output(30000)
require_equal('release is confirmed', standby.operate_switch(iec104_master.RELEASE_ADDRESS), True)
cluster.wait_for_output(0)

entries = cluster.http.get_json(SITE, '/v1/audit?commands=true')['entries']
commands = [(entry['source'], entry['action']) for entry in entries if entry['outcome'] == 'decided']
expected = [('primary', 'order')] + [('standby', 'release_absent')] * (not IS_CONTROL) + [('standby', 'release')]
report_result(commands != expected, f'audited commands: expected {expected}, got {commands}')
