#!/usr/bin/python3
# Upgrades from: b1f4541 bdbd3e2 1fb2fd03 55b1d67d
"""Upgrade with a full stop while load is shed. The controllers then start in the order of their ids, one every 0.7 s.

Expected: the history, the output, the holds, the order and the blocks are kept.
Usage: BINARY OLD_BINARY [--control]. The control runs BINARY before the full stop too.
"""
import time

from harness.scenarios.upgrade import check_upgrade


def restart_staggered(cluster):
    cluster.stop_nodes(cluster.ids)
    for i in cluster.ids:
        cluster.start_nodes([i])
        time.sleep(0.7)


check_upgrade(restart_staggered)
