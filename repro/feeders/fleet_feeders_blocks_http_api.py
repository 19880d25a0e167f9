#!/usr/bin/python3
"""An operator runs `gridpact fleet --feeders` at one of 24 sites with 250 feeders each, on the reference link. A relay
sends an HTTP proposal to the same site 0.5 s later. This is done three times.

Expected: the output rises within 1.2 s of the proposal, at least once. --control runs `gridpact fleet` instead.
"""
import time

from harness.grid import Feeder, Grid
from harness.script import IS_CONTROL, report_result
from harness.timing import measure_wait, start_thread

SITE_COUNT, PROPOSAL_KW, MAX_DELAY_S = 24, 1000, 1.2
cluster = Grid(SITE_COUNT, 1, [Feeder(site, 100) for site in range(SITE_COUNT) for _ in range(250)]).cluster
cluster.start_and_wait_for_output(0)
delays_s = []
for _ in range(3):
    time.sleep(2)
    query = start_thread(cluster.cli.run_with_address, 0, 'fleet', *([] if IS_CONTROL else ['--feeders']))
    time.sleep(0.5)
    proposal = start_thread(cluster.http.put_proposal, 0, PROPOSAL_KW)
    delays_s.append(measure_wait(lambda: cluster.has_output(PROPOSAL_KW, [1]), 10) or 10)
    query.join()
    proposal.join()
    cluster.http.put_confirmed_proposal(0, 0)
    cluster.wait_for_output(0)
report_result(min(delays_s) > MAX_DELAY_S, f'expected a rise within {MAX_DELAY_S} s of the proposal, got delays_s={delays_s}')
