#!/usr/bin/python3
"""Four of five controllers are backed up with cp. An order of 80,000 kW is applied, and all five crash within 10 s of the
backup. The four backups are copied over the existing files. The fifth controller starts 4 s after the others.
Expected: no output is valid below 80,000 kW, and all return to 80,000 kW. --control restores to new files."""
from harness.cluster import Cluster
from harness.scenarios.backups import RESTORED_IDS, report_order_after_restore
from harness.script import run_program


def overwrite_files(cluster: Cluster) -> None:
    for directory in map(cluster.get_data_directory, RESTORED_IDS):
        run_program('cp', '-a', f'{directory}.copy/.', directory)


report_order_after_restore(overwrite_files)
