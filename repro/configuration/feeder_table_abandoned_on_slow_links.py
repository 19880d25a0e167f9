#!/usr/bin/python3
"""`config apply --feeders` adds a table to a cluster without faults whose links declare 64 kbit/s.
Expected: the table comes into force (CHANGELOG.md: every feeder table within the limits can be applied).
--control applies 2 feeders per site. Options: --size, --rate, --feeders-per-site, --origin, and --outage-ms, for which
the origin's datagrams are lost once, 6 s into the download (try --rate=1000 --size=20 --feeders-per-site=250 --outage-ms=300)."""
import random
import time

from harness import firewall
from harness.cluster import Cluster
from harness.cluster_file import set_key
from harness.script import IS_CONTROL, get_option, report_result
from harness.settings import HTTP_OUTPUTS
from harness.timing import start_thread

SIZE, FEEDERS_PER_SITE = get_option('size', 12), 2 if IS_CONTROL else get_option('feeders-per-site', 100)
generator = random.Random(1)
cluster = Cluster(SIZE, 1, clients=HTTP_OUTPUTS)
cluster.edit_cluster_file(lambda text: set_key(text, 'rate_kbit_s', get_option('rate', 64)))
cluster.start_and_wait_for_output(0)
time.sleep(3)
rows = [f'controller-{i},Feeder {number},{generator.randint(500, 8000)},{generator.randint(1, 3)}\n'
        for i in cluster.ids for number in generator.sample(range(10**6), FEEDERS_PER_SITE)]
path = cluster.write_file('feeders.csv', 'site,feeder,nominal_kw,priority\n' + ''.join(rows))


def interrupt_origin_link() -> None:
    time.sleep(6)
    firewall.drop_datagrams([get_option('origin', 5)], cluster.ids)
    time.sleep(get_option('outage-ms', 0) / 1000)
    firewall.clear_rules()


if get_option('outage-ms', 0) and not IS_CONTROL:
    start_thread(interrupt_origin_link)
start = time.time()
result = cluster.cli.run_with_address(get_option('origin', 5), 'config', 'apply', '--feeders', path, check=False)
report_result(result.exit_status, f'feeder_count={len(rows)} committee={cluster.committee}: expected exit_status=0, got {result.exit_status} '
              f'after {time.time() - start:.0f} s: {result.stderr[-220:]}')
