#!/usr/bin/python3
"""Four of five controllers are backed up with cp. An order of 80,000 kW is applied, and all five crash. The four backups
are restored to new files, except for the file birth. The fifth controller starts 4 s after the others.
Expected: no output is valid below 80,000 kW, and all return to 80,000 kW. --control restores birth too."""
import os

from harness.cluster import Cluster
from harness.scenarios.backups import RESTORED_IDS, report_order_after_restore


def restore_without_birth(cluster: Cluster) -> None:
    cluster.disks.restore_data(RESTORED_IDS)
    for directory in map(cluster.get_data_directory, RESTORED_IDS):
        os.remove(f'{directory}/birth')


report_order_after_restore(restore_without_birth)
