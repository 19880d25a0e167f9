#!/usr/bin/python3
"""A site runs `key replace`. While it runs, its key file is replaced by the first one, and then deleted, and the command is repeated for each.
All directories are then restored from backups that precede the replacement, and the command is repeated with the right file.

Expected (K4): the command fails at once without the key in force, and otherwise gives the site a fresh key. --control only replaces the key twice.
"""
import pathlib
import subprocess

from harness.cluster import Cluster
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

SITE = 2
cluster = Cluster(3, 1, ['--zones', 3], clients=HTTP_OUTPUTS)
key_path, problems = pathlib.Path(f'{cluster.directory}/keys/{SITE}.key'), []
first_content = key_path.read_text()
REPLACE_ARGUMENTS = ('key', 'replace', '--config', cluster.config_path, '--id', SITE)
cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.disks.back_up_data(cluster.ids)
cluster.start_and_wait_for_output(0)
second_reply = cluster.cli.run_with_id(SITE, 'key', 'replace').stdout
if not IS_CONTROL:
    saved_path = key_path.rename(key_path.with_suffix('.saved'))
    for name in ('outdated', 'missing'):
        if name == 'outdated':
            key_path.touch(0o600)
            key_path.write_text(first_content)
        try:
            if 'lacks the private key' not in cluster.cli.run_command(*REPLACE_ARGUMENTS, check=False, timeout_s=5).text:
                problems.append(f'{name} file: no refusal')
        except subprocess.TimeoutExpired:
            problems.append(f'{name} file: no reply')
        key_path.unlink(missing_ok=True)
    cluster.stop_nodes()
    saved_path.rename(key_path)
    cluster.disks.restore_data(cluster.ids)
    cluster.start_and_wait_for_output(0)
if cluster.cli.run_with_id(SITE, 'key', 'replace').stdout == second_reply:
    problems.append('the key is unchanged')
cluster.wait_for_output(0)
report_result(problems, f'expected no problems, got {problems}')
