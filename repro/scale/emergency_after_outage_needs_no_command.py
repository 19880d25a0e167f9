#!/usr/bin/python3
# Runs alone: 1,000 processes
"""30 of 1,000 sites crash. 950 others then write 60,000 kW at once. All running controllers are killed and restart, and their masters write 0 kW.
Expected: the load is shed, no running site shows another value until the last hold ends, and the load is then restored without a command.
--control omits the 30 crashes. --size=N scales the cluster. Needs about 16 cores."""
from harness.scenarios.emergency import check_emergency

check_emergency(is_outage_first=True)
