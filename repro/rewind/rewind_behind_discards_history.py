#!/usr/bin/python3
"""`rewind prepare` runs on a clock that is 1 h behind, a time at which the cluster was off (amd64).

The cluster runs at -2 h, at the true time, where it decides 80,000 kW, and at +8 h. It is then rewound without --confirm-time.
Expected (B16, B18, O12): `rewind apply` refuses, or the slots of the true time keep their decisions. --control prepares on a correct clock."""
import subprocess
import time

from harness.cluster import Cluster
from harness.scenarios.history import wait_for_decisions
from harness.script import IS_CONTROL, report_result
from harness.wall_clock import start_process

cluster = Cluster(5, 1)
config_flags = ['--config', cluster.config_path]


def start_cluster(clock_offset_s):
    cluster.start_nodes(cluster.ids, clock_offset_s=clock_offset_s)
    cluster.wait_for_output(ids=cluster.ids)


start_cluster(-7200)
time.sleep(2)
cluster.stop_nodes(cluster.ids)
start_cluster(0)
cluster.http.put_confirmed_proposal(0, 80000)
cluster.wait_for_output(80000)
reported = wait_for_decisions(cluster, 0, 80000, 20)
first_slot = min(reported)
cluster.stop_nodes(cluster.ids)
start_cluster(8 * 3600)
time.sleep(2)
cluster.stop_nodes(cluster.ids)
assert start_process([cluster.binary, 'rewind', 'prepare', *config_flags], 0 if IS_CONTROL else -3600, stdout=subprocess.DEVNULL).wait() == 0
for i in cluster.ids:
    result = cluster.cli.apply_rewind(i, check=False)
    if result.exit_status:
        assert not IS_CONTROL, result.stderr
        report_result(False, f'expected a refusal or unchanged decisions; got the refusal {result.stderr!r}')
print(result.stdout)
start_cluster(0)
time.sleep(15)
outcomes = cluster.http.read_outcomes(0, first_slot, first_slot + 19)
report_result(outcomes != reported, f'expected 20 slots to stay decided at 80000 kW; got {sorted(set(outcomes.values()), key=str)}')
