#!/usr/bin/python3
# Upgrades from: b1f4541 bdbd3e2 1fb2fd03 55b1d67d
"""Upgrade without the full stop while load is shed: one controller is replaced at a time, the acceptors last.

Expected: the history, the output, the holds, the order and the blocks are kept.
Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the restarts too.
"""
import time

from harness.scenarios.upgrade import check_upgrade


def restart_one_at_a_time(cluster):
    for i in sorted(cluster.ids, key=lambda i: i in cluster.committee):
        cluster.stop_nodes([i])
        cluster.start_nodes([i])
        time.sleep(1)


check_upgrade(restart_one_at_a_time)
