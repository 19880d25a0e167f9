"""Measure the time from the action time until a master of each protocol has decoded the new output.

    sudo PYTHONPATH=repro python3 repro/benchmarks/action_to_master.py BINARY --change_count=400 --poller_count=8 --feeder_count=250

The output rises in every slot. Each master is a process on the same host. The DNP3 master gets unsolicited responses,
the IEC 104 master spontaneous reports, and the Modbus master polls every 2 ms. A GOOSE subscriber listens on a veth pair.
poller_count further DNP3 masters each wait poll_interval_ms (50) between integrity polls. The action time is the slot's applied_at, so it includes a late timer.
All masters connect to site 0. The decisions of a site without masters show which late slots have other causes.
"""
import dataclasses
import datetime
import multiprocessing
import statistics
import struct
import tempfile
import time
from collections.abc import Callable, Iterator

from harness import goose
from harness.cluster import Cluster
from harness.dnp3 import CLASS_0, EVENT_CLASSES, READ, DNP3Master, decode_points
from harness.http_client import JSONObject
from harness.iec104 import IEC104Master
from harness.modbus import ModbusMaster, exchange_pdu
from harness.script import get_option
from harness.settings import ALL_PROTOCOLS
from harness.timing import sleep_until_offset, start_thread

SITE, PROPOSER, MODBUS_POLL_INTERVAL_S, DEADLINE_MS = 0, 1, 0.002, 150


def follow_dnp3() -> Iterator[int]:
    master = DNP3Master(SITE, timeout_s=60)
    master.enable_unsolicited()
    while True:
        yield from (point.value for point in decode_points(master.receive_fragment()) if point[:2] == (32, 0))


def follow_iec104() -> Iterator[int]:
    master = IEC104Master(SITE)
    while True:
        master.receive_frame(60)
        yield round(master.points.get(1000, (0, 0))[0])


def follow_goose() -> Iterator[int]:
    subscriber = goose.Subscriber()
    while True:
        yield subscriber.receive_output_kw()


def follow_modbus() -> Iterator[int]:
    connection = ModbusMaster(60).open_connection(SITE)
    while True:
        yield struct.unpack('>I', exchange_pdu(connection, struct.pack('>BHH', 4, 0, 2))[2:])[0]
        time.sleep(MODBUS_POLL_INTERVAL_S)


def record_arrivals(follow_output: Callable[[], Iterator[int]], last_kw: int, results: 'multiprocessing.Queue[dict[int, float]]') -> None:
    """Put the Unix time at which each output has first arrived into results."""
    arrival_times_s: dict[int, float] = {}
    for kilowatts in follow_output():
        arrival_times_s.setdefault(kilowatts, time.time())
        if kilowatts == last_kw:
            results.put(arrival_times_s)
            return


def run_integrity_polls(address: int) -> None:
    master = DNP3Master(SITE, f'127.0.2.{address}')
    while True:
        master.run_request(READ, EVENT_CLASSES + CLASS_0)
        time.sleep(get_option('poll_interval_ms', 50) / 1000)


def convert_time_s(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def format_distribution(durations_ms: list[float]) -> str:
    percentiles = statistics.quantiles(durations_ms, n=100, method='inclusive')
    return f'count={len(durations_ms)} p50_ms={percentiles[49]:.2f} p99_ms={percentiles[98]:.2f} max_ms={max(durations_ms):.2f}'


def format_decisions(records: list[JSONObject]) -> str:
    times_ms = [(convert_time_s(record['decided_at']) - record['slot'] / 4) * 1000 for record in records if record['state'] == 'decided']
    return f'{format_distribution(times_ms)} late_slot_count={len(records) - sum(time_ms <= DEADLINE_MS for time_ms in times_ms)}'


def start_cluster(feeder_count: int) -> Cluster:
    with tempfile.NamedTemporaryFile('w', suffix='.csv') as table:
        table.write(f'site,feeder,nominal_kw,priority\ncontroller-{PROPOSER},shed,1000,1\n')
        table.writelines(f'controller-{SITE},feeder-{point},1000,exempt\n' for point in range(feeder_count))
        table.flush()
        cluster = Cluster(5, 1, ['--feeders', table.name] if feeder_count else [], clients=dataclasses.replace(ALL_PROTOCOLS, has_dnp3=True))
    goose.create_bus()
    cluster.start_nodes([SITE], flags=['--goose-interface', goose.PUBLISHER_INTERFACE])
    cluster.start_nodes(cluster.list_others([SITE]))
    cluster.wait_for_output(0)
    return cluster


def main() -> None:
    change_count, cluster = get_option('change_count', 400), start_cluster(get_option('feeder_count', 0))
    pollers = [multiprocessing.Process(target=run_integrity_polls, args=[1 + index], daemon=True) for index in range(get_option('poller_count', 0))]
    followers = {'dnp3': follow_dnp3, 'iec104': follow_iec104, 'modbus': follow_modbus, 'goose': follow_goose}
    results: dict[str, multiprocessing.Queue[dict[int, float]]] = {name: multiprocessing.Queue() for name in followers}
    for process in pollers + [multiprocessing.Process(target=record_arrivals, args=[follow, change_count, results[name]], daemon=True)
                              for name, follow in followers.items()]:
        process.start()
    time.sleep(2)
    slots = []
    for kilowatts in range(1, change_count + 1):
        slots.append(sleep_until_offset(100))
        start_thread(cluster.modbus.write_proposal, PROPOSER, kilowatts)
    arrival_times_s = {name: queue.get(timeout=10) for name, queue in results.items()}
    assert all(poller.is_alive() for poller in pollers), 'a polling master has failed'
    records = cluster.http.list_slots(SITE, slots[0] + 1, slots[-1] + 1)
    applied = [record for record in reversed(records) if record['applied_at']]
    applied_times_s = {record['output_kw']: convert_time_s(record['applied_at']) for record in applied if record['output_kw']}
    for name, times_s in arrival_times_s.items():
        print(f'action time to {name}:', format_distribution(
            [(times_s[kilowatts] - applied_s) * 1000 for kilowatts, applied_s in applied_times_s.items()]))
    for i in (SITE, cluster.ids[-1]):
        print(f'decisions at site {i}:', format_decisions(cluster.http.list_slots(i, slots[0] + 1, slots[-1] + 1)))


if __name__ == '__main__':
    main()
