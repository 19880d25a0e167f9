"""Runs unchanged gridpact processes, injects faults, and acts as their clients.

Importing any module of this package restarts the script in new network and mount namespaces,
so that no firewall rule, route or mount reaches the host.
"""
from harness import firewall, script

script.enter_namespaces()
script.install_exit_handlers()
firewall.create_table()
