#!/usr/bin/python3
"""Each of seven sites has a libmodbus master with default settings, which polls every 50 ms and writes a higher value
about once a second. After its timeout of 0.5 s, libmodbus takes each response for that of the next request.
Expected: no call fails. The control sets a timeout of 2 s."""
import collections
import ctypes
import time

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import ALL_PROTOCOLS, MODBUS_PORT
from harness.timing import join_threads, start_thread

WRITE_COUNT, POLLS_PER_WRITE, POLL_INTERVAL_S = 12, 14, 0.05
library = ctypes.CDLL('libmodbus.so.5', use_errno=True)
library.modbus_new_tcp.restype, library.modbus_strerror.restype = ctypes.c_void_p, ctypes.c_char_p
cluster = Cluster(7, 2, clients=ALL_PROTOCOLS)
cluster.start_and_wait_for_output(0)
time.sleep(2)
results: list[str] = []
write_durations_s: list[float] = []


def record_result(register_count: int) -> None:
    results.append('ok' if register_count > 0 else library.modbus_strerror(ctypes.get_errno()).decode())


def run_master(site: int) -> None:
    context = ctypes.c_void_p(library.modbus_new_tcp(b'127.0.0.1', MODBUS_PORT + site))
    if IS_CONTROL:
        library.modbus_set_response_timeout(context, 2, 0)
    assert library.modbus_connect(context) == 0, f'cannot connect to site={site}'
    for index in range(WRITE_COUNT):
        start = time.monotonic()
        record_result(library.modbus_write_registers(context, 0, 2, (ctypes.c_uint16 * 2)(0, 1000 + 100 * index + site)))
        write_durations_s.append(time.monotonic() - start)
        # The sites differ, so that their writes cover all phases of a slot.
        time.sleep(0.25 * site / len(cluster.ids))
        for _ in range(POLLS_PER_WRITE):
            record_result(library.modbus_read_input_registers(context, 0, 15, (ctypes.c_uint16 * 15)()))
            time.sleep(POLL_INTERVAL_S)


join_threads([start_thread(run_master, site) for site in cluster.ids])
assert len(write_durations_s) == WRITE_COUNT * len(cluster.ids), 'a master ended early'
report_result(set(results) != {'ok'}, f'results={dict(collections.Counter(results))} longest write={max(write_durations_s):.3f} s')
