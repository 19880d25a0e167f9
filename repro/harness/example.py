"""The sites and the equipment of examples/under-frequency. Requires scapy and pymodbus."""
import atexit
import importlib
import logging
import pathlib
import shutil
import sys
import tempfile
from typing import Any

from harness.script import BINARY, PROJECT_ROOT
from harness.timing import wait_until


def import_example_module(name: str) -> Any:
    logging.disable()
    sys.path.insert(0, str(PROJECT_ROOT / 'examples/under-frequency'))
    return importlib.import_module(name)


def start_example_grid() -> tuple[Any, dict[str, Any]]:
    """Return the example's Cluster, and its Equipment by the name of the site, once all readings are valid."""
    cluster_module, equipment_module = import_example_module('cluster'), import_example_module('equipment')
    directory = pathlib.Path(tempfile.mkdtemp(prefix='gridpact-cluster-'))
    atexit.register(shutil.rmtree, directory, ignore_errors=True)
    grid = cluster_module.Cluster(BINARY, directory, [])
    atexit.register(grid.stop_controllers)
    equipment = {site.name: equipment_module.Equipment(grid, site) for site in grid.sites}
    for member in equipment.values():
        grid.start_controller(member.site)
        member.daemon = True
        member.start()
    wait_until(lambda: all(member.reading and member.reading.is_valid for member in equipment.values()))
    return grid, equipment
