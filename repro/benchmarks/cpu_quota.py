"""Run a scenario on real processes, each of which gets 1 ms of CPU time in every FACTOR ms.

    sudo python3 cpu_quota.py BINARY SCENARIO FACTOR

Compare the result with that of `gridpact sim` for cpu_factor FACTOR. It needs the cpu controller of cgroup v1. The
scenario must have no fault that restarts a process.
"""
import contextlib
import os
import pathlib
import subprocess
import sys
import tempfile
import time

# The start of a process takes about 20 ms of CPU time, and is not limited.
START_SECONDS = 1.5
QUOTA_US = 1000


def limit_process(process_id: str, factor: int, cleanup: contextlib.ExitStack) -> None:
    group = pathlib.Path(f'/sys/fs/cgroup/cpu/gridpact-{os.getpid()}-{process_id}')
    group.mkdir()
    cleanup.callback(group.rmdir)
    (group / 'cpu.cfs_period_us').write_text(str(factor * QUOTA_US))
    (group / 'cpu.cfs_quota_us').write_text(str(QUOTA_US))
    (group / 'cgroup.procs').write_text(process_id)


def main() -> int:
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    binary, scenario, factor = sys.argv[1], sys.argv[2], int(sys.argv[3])
    with contextlib.ExitStack() as cleanup:
        output_directory = cleanup.enter_context(tempfile.TemporaryDirectory())
        with subprocess.Popen([binary, 'run', scenario, '--out', output_directory]) as launcher:
            time.sleep(START_SECONDS)
            for path in pathlib.Path(f'/proc/{launcher.pid}/task').glob('*/children'):
                for process_id in path.read_text().split():
                    limit_process(process_id, factor, cleanup)
    return launcher.returncode


if __name__ == '__main__':
    sys.exit(main())
