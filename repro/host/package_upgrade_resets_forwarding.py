#!/usr/bin/python3
"""The host's sysctl.d turns IP forwarding off, and a VPN's start hook has turned it on. The package's postinst then runs in
this network namespace. Expected: forwarding stays on, and the package's own setting applies. --control leaves forwarding out of sysctl.d."""
import os
import pathlib
import shutil
import tempfile

from harness.script import IS_CONTROL, PROJECT_ROOT, report_result, run_program

forwarding, queue_length = pathlib.Path('/proc/sys/net/ipv4/ip_forward'), pathlib.Path('/proc/sys/net/ipv4/neigh/lo/unres_qlen_bytes')
# The mounts hide the host's own sysctl.d.
for path in filter(os.path.isdir, ('/etc/sysctl.d', '/usr/local/lib/sysctl.d', '/usr/lib/sysctl.d', '/run')):
    run_program('mount', '-t', 'tmpfs', 'tmpfs', path)
os.makedirs('/run/systemd/system')
os.makedirs('/run/sysctl.d')
pathlib.Path('/run/sysctl.d/10-hardening.conf').write_text('' if IS_CONTROL else 'net.ipv4.ip_forward = 0\n')
shutil.copy(PROJECT_ROOT / 'deploy/sysctl.conf', '/run/sysctl.d/60-gridpact.conf')
forwarding.write_text('1')
with tempfile.TemporaryDirectory() as directory:
    restart_command = '/lib/systemd/systemd-sysctl --prefix=/net/ipv4/ip_forward --prefix=/net/ipv4/neigh/lo'
    mock_scripts = {'systemd-sysusers': 'true', 'systemctl': f'case "$*" in *restart*systemd-sysctl*) {restart_command};; esac'}
    for name, script in mock_scripts.items():
        pathlib.Path(directory, name).write_text(f'#!/bin/sh\n{script}\n')
        pathlib.Path(directory, name).chmod(0o755)
    run_program('env', f'PATH={directory}:{os.environ["PATH"]}', 'sh', str(PROJECT_ROOT / 'deploy/debian/postinst'), 'configure', '1.0.0')
values = (int(forwarding.read_text()), int(queue_length.read_text()))
report_result(values != (1, 2048), f'expected (ip_forward, unres_qlen_bytes)=(1, 2048), got {values}')
