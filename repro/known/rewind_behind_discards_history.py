#!/usr/bin/python3
"""`rewind prepare` runs on a clock that is 1 h behind, a time at which the cluster was off (amd64).

The cluster runs at -2 h, at the true time, where it decides 80,000 kW, and at +8 h. It is then rewound without --confirm-time.
Expected (B16, B18, O12): `rewind apply` refuses, or the slots of the true time keep their decisions. --control prepares on a correct clock."""
from harness import *

cluster = Cluster(5, 1)
config_flags = ['--config', cluster.directory + '/cluster.yaml']


def start_cluster(clock_offset_s):
    cluster.clock_offset_s = clock_offset_s
    cluster.start_nodes(cluster.ids)
    wait_until(lambda: all((cluster.read_output(i) or (0, 0))[1] for i in cluster.ids))


start_cluster(-7200)
time.sleep(2)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
start_cluster(0)
wait_until(lambda: cluster.put_proposal(0, 80000)[0] == 200)
cluster.wait_for_output(80000)
reported = cluster.wait_for_decisions(0, 80000, 20)
first_slot = min(reported)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
start_cluster(8 * 3600)
time.sleep(2)
cluster.kill_nodes(cluster.ids, signal.SIGTERM)
assert start_with_clock_offset([cluster.binary, 'rewind', 'prepare', *config_flags], 0 if IS_CONTROL else -3600, stdout=subprocess.DEVNULL).wait() == 0
for i in cluster.ids:
    result = subprocess.run([cluster.binary, 'rewind', 'apply', *config_flags, '--id', str(i), '--data-dir', cluster.get_data_directory(i)], capture_output=True, text=True)
    if result.returncode:
        assert not IS_CONTROL, result.stderr
        report_result(False, f'expected a refusal or unchanged decisions; got the refusal {result.stderr!r}')
print(result.stdout)
start_cluster(0)
time.sleep(15)
outcomes = cluster.read_outcomes(0, first_slot, first_slot + 19)
report_result(outcomes != reported, f'expected 20 slots to stay decided at 80000 kW; got {sorted(set(outcomes.values()), key=str)}')
