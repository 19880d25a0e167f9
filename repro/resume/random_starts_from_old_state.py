#!/usr/bin/python3
"""A cluster is backed up, and gets random changes of its members, keys and addresses. 50,000 kW are ordered. Most of its
first acceptors then start from backups, empty disks or restored tokens, with their installed files, and the operator
keeps running `resume` there. At least one member runs throughout. At last the operator follows the advice of the status.

Expected (G1, G10, O4, O6): no slot has two outcomes, no valid output differs from the order, and all members return to it.
--seed=N selects the run. --control keeps the disks.
"""
import glob
import os
import random
import re
import shutil
import time

from harness.cluster import Cluster
from harness.cluster_file import add_entry, find_entry, list_members, remove_entries
from harness.script import IS_CONTROL, get_option, report_result, run_program
from harness.settings import HTTP_OUTPUTS
from harness.timing import get_slot, poll_until, wait_until

ORDER_KW = 50000
# Controllers accept a replaced key, and listen on a previous address, for 10 s.
OVERLAP_S = 11
generator = random.Random(get_option('seed', 1))
size, has_site_keys = generator.choice([3, 3, 5, 7]), generator.random() < 0.7
cluster = Cluster(size, 1, ['--zones', size], clients=HTTP_OUTPUTS)
# The cluster file from which each added site has started.
added_paths: dict[int, str] = {}


def apply_document(document: dict[str, object]) -> None:
    cluster.cli.apply_document(min(cluster.processes), document)
    cluster.http.wait_for_stage(max(cluster.processes), 'stable')


def add_sites() -> None:
    document = cluster.cli.show_document(min(cluster.processes))
    added_ids = []
    # A change can add at most max_faults acceptors that are no members yet.
    has_full_committee = len(document['committee']) >= 2 * document['max_faults'] + 3
    for _ in range(generator.choice([1, 2, 4]) if has_full_committee else 1):
        added_ids.append(add_entry(document))
        if has_site_keys:
            key = cluster.cli.run_with_id(added_ids[-1], 'key', 'generate').stdout.strip()
            find_entry(document, added_ids[-1])['public_key'] = key
    added_paths.update(dict.fromkeys(added_ids, cluster.write_document(document)))
    cluster.start_nodes(added_ids, config_path=added_paths[added_ids[0]])
    apply_document(document)


def remove_site() -> None:
    document = cluster.cli.show_document(min(cluster.processes))
    if len(list_members(document)) > 2 * document['max_faults'] + 1:
        removed = generator.choice(list_members(document))
        remove_entries(document, [removed])
        document['max_excluded'] = min(document['max_excluded'], (len(list_members(document)) - 1) // 2)
        cluster.cli.apply_document(min(list_members(document)), document)
        cluster.http.wait_for_stage(min(list_members(document)), 'stable')
        cluster.stop_nodes([removed])


def move_site() -> None:
    document = cluster.cli.show_document(min(cluster.processes))
    entry = find_entry(document, generator.choice(list_members(document)))
    entry['address'] = f'127.0.0.{document["epoch"] + 1}:{entry["address"].split(":")[1]}'
    apply_document(document)


def replace_key() -> None:
    i = generator.choice(sorted(cluster.processes))
    cluster.cli.run_command('key', 'replace', '--config', added_paths.get(i, cluster.config_path), '--id', i)


def raise_max_faults() -> None:
    document = cluster.cli.show_document(min(cluster.processes))
    max_faults = (len(list_members(document)) - 1) // 2
    if max_faults > document['max_faults']:
        apply_document(document | {'max_faults': max_faults, 'max_excluded': max_faults})


def change_offline() -> None:
    cluster.ids = sorted(cluster.processes)
    document = cluster.cli.show_document(cluster.ids[0])
    cluster.stop_nodes()
    cluster.cli.apply_offline(cluster.ids[0], cluster.write_document(document | {'depth': document['depth'] % 3 + 1}))
    for i in cluster.ids:
        cluster.start_nodes([i], config_path=added_paths.get(i, ''))


def rotate_cluster_key() -> None:
    for step in ('add', 'activate', 'retire'):
        cluster.cli.run_command('key', step, '--config', cluster.config_path)
        time.sleep(2.5)


def damage_disk(i: int, damage: str) -> None:
    directory = cluster.get_data_directory(i)
    if damage == 'in place':
        run_program('cp', '-a', f'{directory}.copy/.', directory)
    elif damage in ('backup', 'no birth'):
        cluster.disks.restore_data([i])
    else:
        cluster.disks.erase_data([i])
    if damage == 'no birth':
        os.remove(f'{directory}/birth')
    for token_path in [] if damage == 'token' else glob.glob(f'{installed_directory}/first-start-*/{i}'):
        os.remove(token_path)


def observe_outputs(duration_s: float, resume_ids: list[int]) -> None:
    """Collect the valid outputs, and run `resume` about every second. It need not succeed."""
    end_time = time.time() + duration_s
    while time.time() < end_time and not cluster.has_output(ORDER_KW):
        for _ in range(10):
            valid_outputs_kw.update(map(cluster.read_valid_output, cluster.processes))
            time.sleep(0.1)
        if resume_ids:
            cluster.http.send_request(generator.choice(resume_ids), 'POST', '/v1/resume', timeout_s=0.3)


if not has_site_keys:
    cluster.edit_cluster_file(lambda text: re.sub(r' public_key: \w+,', '', text))
installed_directory = f'{cluster.directory}/installed'
shutil.copytree(cluster.directory, installed_directory, ignore=shutil.ignore_patterns('keys'))
os.symlink('../keys', f'{installed_directory}/keys')
cluster.start_and_wait_for_output(0)
time.sleep(1)
cluster.disks.back_up_data(cluster.ids)
changes = generator.choices([add_sites, add_sites, remove_site, move_site, replace_key if has_site_keys else move_site,
                             raise_max_faults, change_offline, rotate_cluster_key], k=generator.randint(1, 4))
for change in changes:
    change()
    cluster.wait_for_output(0)
wait_until(lambda: cluster.cli.run_with_address(min(cluster.processes), 'order', ORDER_KW, check=False).exit_status == 0)
cluster.wait_for_output(ORDER_KW)
time.sleep(OVERLAP_S if {move_site, replace_key} & set(changes) else 1)

members = sorted(cluster.processes)
survivor = generator.choice([i for i in members if i not in cluster.committee] or members)
candidates = [i for i in cluster.committee if i != survivor]
damaged_ids = generator.sample(candidates, max(len(candidates) - generator.choice([0, 0, 1]), 2))
damages = generator.choice([['backup'], ['empty'], ['token'], ['backup', 'in place', 'no birth'], ['backup', 'empty', 'token']])
print(f'size={size} has_site_keys={has_site_keys} changes={[change.__name__ for change in changes]} members={members} '
      f'damaged_ids={damaged_ids} damages={damages}')
cluster.kill_nodes([i for i in damaged_ids if i in members])
for i in [] if IS_CONTROL else damaged_ids:
    damage_disk(i, generator.choice(damages))
time.sleep(generator.choice([0, 3]))
first_slot, valid_outputs_kw = get_slot(), set[int | None]()
cluster.start_nodes(damaged_ids, config_path=f'{installed_directory}/cluster.yaml')
observe_outputs(10, damaged_ids)
cluster.http.print_statuses(cluster.processes)
outcomes = {(slot, outcome) for i in cluster.processes
            for slot, outcome in cluster.http.read_outcomes(i, first_slot, get_slot() - 1).items() if outcome[0] != 'pending'}
conflict_count = len(outcomes) - len(dict(outcomes))

if not cluster.has_output(ORDER_KW):
    path = cluster.write_file('shown.yaml', cluster.cli.show_configuration(survivor))
    cluster.stop_nodes(damaged_ids)
    cluster.start_nodes([i for i in damaged_ids if i in members], config_path=path)
    observe_outputs(25, members)
has_returned = poll_until(lambda: cluster.has_output(ORDER_KW), 5)
for i in [] if has_returned else cluster.processes:
    print(i, cluster.http.get_status(i).get('reason'), *cluster.read_log(i).splitlines()[-2:], sep='\n    ')
wrong_outputs_kw = valid_outputs_kw - {None, ORDER_KW}
report_result(conflict_count or wrong_outputs_kw or not has_returned, 'expected no conflict, no wrong output and a return, '
              f'got conflict_count={conflict_count} wrong_outputs_kw={wrong_outputs_kw} has_returned={has_returned}')
