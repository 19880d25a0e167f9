#!/usr/bin/python3
"""Seven sites each have a libmodbus master with default settings. All set and end an inhibit at about the same time,
so that some confirmations take longer than the response timeout. Each master reads the inhibit back after each write.

Expected: a write fails only with exception 11, and succeeds when it is repeated. Each read returns the written value.
The control has one master.
"""
import collections
import ctypes
import statistics
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.settings import MODBUS_PORT
from harness.timing import join_threads, start_thread

SIZE, INHIBIT_ADDRESS, COMMAND_COUNT, MAX_WRITE_COUNT = 7, 2000, 12, 10
EXCEPTION_11 = 'Target device failed to respond'
library = ctypes.CDLL('libmodbus.so.5', use_errno=True)
library.modbus_new_tcp.restype, library.modbus_strerror.restype = ctypes.c_void_p, ctypes.c_char_p
grid = Grid(SIZE, 1, [Feeder(site, 8000) for site in range(SIZE)])
grid.cluster.node_flags = ['--modbus-operators', '127.0.0.1']
grid.start_cluster()
results: list[str] = []
durations_s: list[float] = []


def record_result(register_count: int) -> bool:
    results.append('ok' if register_count > 0 else library.modbus_strerror(ctypes.get_errno()).decode())
    return register_count > 0


def write_inhibit(context: ctypes.c_void_p, value: int) -> None:
    start_s, stored = time.monotonic(), (ctypes.c_uint16 * 1)()
    for _ in range(MAX_WRITE_COUNT):
        is_confirmed = record_result(library.modbus_write_register(context, INHIBIT_ADDRESS, value))
        if record_result(library.modbus_read_registers(context, INHIBIT_ADDRESS, 1, stored)) and stored[0] != value:
            results.append('wrong value')
        if is_confirmed:
            durations_s.append(time.monotonic() - start_s)
            return
    results.append('unconfirmed')


def run_master(site: int) -> None:
    context = ctypes.c_void_p(library.modbus_new_tcp(b'127.0.0.1', MODBUS_PORT + site))
    assert library.modbus_connect(context) == 0, f'cannot connect to site={site}'
    for index in range(COMMAND_COUNT):
        # The delays differ, so that the writes cover all phases of a slot.
        time.sleep(0.25 * ((site + index) % SIZE) / SIZE)
        write_inhibit(context, 1 - index % 2)


sites = range(1 if IS_CONTROL else SIZE)
join_threads([start_thread(run_master, site) for site in sites])
report_result(set(results) - {'ok', EXCEPTION_11} or len(durations_s) != COMMAND_COUNT * len(sites),
              f'results={dict(collections.Counter(results))} confirmations={len(durations_s)} '
              f'median={statistics.median(durations_s):.3f} s longest={max(durations_s):.3f} s')
