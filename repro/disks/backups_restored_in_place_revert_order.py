#!/usr/bin/python3
"""Four of five controllers are backed up with cp. An order of 80,000 kW is applied, and all five crash within 10 s of the
backup. The four backups are copied over the existing files. The fifth controller starts 4 s after the others.
Expected: no output is valid below 80,000 kW, and all return to 80,000 kW. --control restores to new files."""
from harness.scenarios.backups import RESTORED_IDS, report_order_after_restore

report_order_after_restore(lambda cluster: cluster.disks.restore_data_in_place(RESTORED_IDS))
