#!/usr/bin/python3
# Expected failure: N1241 (intermittent)
"""resume_during_scheduled_change_blocks_changes.py with --drop=1: the only holder of the scheduled configuration loses its disk too.
Expected: the stage `scheduled` ends, and a further change succeeds. --control kills after the end of the change."""
import pathlib
import runpy
import sys

sys.argv.append('--drop=1')
runpy.run_path(str(pathlib.Path(__file__).with_name('resume_during_scheduled_change_blocks_changes.py')))
