"""Measure the time from a Modbus write at a random instant until every other site's output register has its value.

    sudo PYTHONPATH=repro python3 repro/benchmarks/write_to_output.py BINARY --delay_ms=5 --size=30 --write_count=60

Each write is a rise from a quiet 0 kW, at a random site. The links have the reference rate and loss, and
delay_ms plus the reference jitter's mean of 1 ms. The polling of the registers adds up to about 3 ms.
"""
import random
import socket
import statistics
import struct
import time
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import Cluster
from harness.links import LinkRule, Network
from harness.modbus import exchange_pdu, write_on_connection
from harness.script import get_option

QUIET_S, POLL_INTERVAL_S, TIMEOUT_S = 3, 0.002, 10
READ_OUTPUT = struct.pack('>BHH', 4, 0, 2)


def wait_for_outputs(connections: list[socket.socket], kilowatts: int) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    for connection in connections:
        while exchange_pdu(connection, READ_OUTPUT)[-4:] != struct.pack('>I', kilowatts):
            assert time.monotonic() < deadline, f'an output has not reached kilowatts={kilowatts} within {TIMEOUT_S} s'
            time.sleep(POLL_INTERVAL_S)


def measure_write_ms(cluster: Cluster, readers: list[socket.socket], site: int) -> float:
    kilowatts = random.randint(1, 100000)
    with cluster.modbus.open_connection(site) as writer, ThreadPoolExecutor(1) as pool:
        time.sleep(QUIET_S + random.random())
        start = time.monotonic()
        pool.submit(write_on_connection, writer, kilowatts)
        wait_for_outputs(readers[:site] + readers[site + 1:], kilowatts)
        return (time.monotonic() - start) * 1000


def main() -> None:
    delay_ms, size, network = get_option('delay_ms', 5), get_option('size', 30), Network()
    network.set_rules([LinkRule(delay_ms=delay_ms + 1, loss=0.001, rate_kbit_s=1000),
                       LinkRule(rate_kbit_s=1000, is_ingress=True)])
    cluster = Cluster(size, max(1, size // 10), ['--delay-ms', delay_ms])
    cluster.start_and_wait_for_output(0)
    readers, durations_ms = [cluster.modbus.open_connection(site) for site in cluster.ids], []
    for site in random.choices(cluster.ids, k=get_option('write_count', 60)):
        durations_ms.append(measure_write_ms(cluster, readers, site))
        cluster.modbus.write_confirmed_proposal(site, 0)
        wait_for_outputs(readers, 0)
    print(f'size={size} delay_ms={delay_ms} write_count={len(durations_ms)} min_ms={min(durations_ms):.0f} '
          f'median_ms={statistics.median(durations_ms):.0f} max_ms={max(durations_ms):.0f}')


if __name__ == '__main__':
    main()
