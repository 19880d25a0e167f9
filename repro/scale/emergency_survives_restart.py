#!/usr/bin/python3
# Runs alone: 1,000 processes
"""950 of 1,000 sites write 60,000 kW at once. All controllers are killed, and all but 30 restart. The masters of the running sites then write 0 kW.
Expected: the load is shed, and no running site shows another value until one `release --absent` ends the holds of the 30, which the status names.
--control restarts all sites, and needs no command. --size=N scales the cluster. Needs about 16 cores."""
from harness.scenarios.emergency import check_emergency

check_emergency(is_outage_first=False)
