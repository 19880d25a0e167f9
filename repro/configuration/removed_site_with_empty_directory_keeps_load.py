#!/usr/bin/python3
"""removed_site_loses_output_at_restart.py with --disk=empty: the directory of the removed site is erased before the release.
Expected (OU8): its equipment reads an output of 0 kW within 15 s. --control keeps the directory."""
import pathlib
import runpy
import sys

sys.argv.append('--disk=empty')
runpy.run_path(str(pathlib.Path(__file__).with_name('removed_site_loses_output_at_restart.py')))
