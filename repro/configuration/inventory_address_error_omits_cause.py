#!/usr/bin/python3
"""An inventory has a zero-padded address, or one with a prefix length.
Expected: `init` accepts the address, or its error names the zeros or the prefix.

Usage: BINARY [--control]. The control has a plain address without a port."""
import subprocess
import tempfile

from harness.script import BINARY, IS_CONTROL, report_result

causes = {'10.1.0.2': 'none'} if IS_CONTROL else {
    '010.001.000.002': 'leading zeros', '010.001.000.002:12000': 'leading zeros', '10.1.0.2/24': 'prefix length'}
unexplained_addresses = []
for address, cause in causes.items():
    with tempfile.TemporaryDirectory() as directory:
        with open(directory + '/inventory.csv', 'w') as inventory:
            inventory.write(f'name,address,zone\nAston,{address},North\nBexley,10.2.0.2,South\nCorby,10.3.0.2,East\n')
        arguments = [BINARY, 'init', '--dir', directory, '--inventory', inventory.name, '--max-faults', '1']
        result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode and cause not in result.stderr:
        unexplained_addresses.append(address)
report_result(unexplained_addresses, f'unexplained_addresses={unexplained_addresses}, expected none')
