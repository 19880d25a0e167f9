#!/usr/bin/python3
"""All directories are restored from before two replacements of a site's key, and the site runs `key replace`. This is done twice:
with both later keys in its file, as after an interrupted command; and after a first replacement by `key generate`, which the cluster file states.

Expected (K4): the site gets a fresh key, after at most the remedy that a refusal names, and nothing advises deleting its key file.
--control restores nothing.
"""
import pathlib

from harness.cluster import Cluster
from harness.cluster_file import find_entry
from harness.script import IS_CONTROL, report_result
from harness.settings import HTTP_OUTPUTS

SITE = 2
cluster = Cluster(3, 1, ['--zones', 3], clients=HTTP_OUTPUTS)
key_path, problems = pathlib.Path(f'{cluster.directory}/keys/{SITE}.key'), []


def get_public_key() -> str:
    return cluster.cli.run_with_id(SITE, 'key', 'generate').stdout.strip()


def replace_key() -> None:
    cluster.cli.run_with_id(SITE, 'key', 'replace')
    cluster.http.wait_for_stage(0, 'stable')


def replace_key_after_restore(name: str, key_content: str) -> None:
    if not IS_CONTROL:
        cluster.stop_nodes()
        key_path.write_text(key_content)
        cluster.disks.restore_data(cluster.ids)
        cluster.start_and_wait_for_output(0)
    used_key = get_public_key()
    reply = cluster.cli.run_with_id(SITE, 'key', 'replace', check=False).text
    if 'apply the unedited output' in reply:
        cluster.cli.apply_document(0, cluster.cli.show_document(0))
        reply = cluster.cli.run_with_id(SITE, 'key', 'replace', check=False).text
    if get_public_key() == used_key or 'delete the file' in reply:
        problems.append(f'{name}: {reply}')
    cluster.wait_for_output(0)


cluster.start_and_wait_for_output(0)
cluster.stop_nodes()
cluster.disks.back_up_data(cluster.ids)
cluster.start_and_wait_for_output(0)
replace_key()
second_content = key_path.read_text()
replace_key()
replace_key_after_restore('two keys', second_content + key_path.read_text())

cluster.stop_nodes([SITE])
key_path.unlink()
document = cluster.cli.show_document(0)
find_entry(document, SITE)['public_key'] = get_public_key()
cluster.cli.apply_document(0, document)
shown_text = cluster.cli.show_configuration(0)
cluster.edit_cluster_file(lambda _: shown_text)
cluster.start_nodes([SITE])
cluster.wait_for_output(0)
replace_key()
replace_key_after_restore('generated key', key_path.read_text())
report_result(problems, f'expected no problems, got {problems}')
