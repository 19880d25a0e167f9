"""The arguments, namespaces and exit status of a script: SCRIPT BINARY [OLD_BINARY] [--control] [--NAME=VALUE]."""
import atexit
import os
import pathlib
import signal
import subprocess
import sys
import types
from typing import NoReturn

EXIT_PASS, EXIT_BUG, EXIT_SETUP_FAILURE = 0, 1, 2
PROJECT_ROOT = pathlib.Path(__file__).absolute().parents[2]
IS_CONTROL = '--control' in sys.argv
BINARY_PATHS = [os.path.abspath(argument) for argument in sys.argv[1:] if not argument.startswith('--')]
# OLD_BINARY is a release from the script's header "Upgrades from", and empty without that header.
BINARY, OLD_BINARY = (*BINARY_PATHS, '', '')[:2]


def enter_namespaces() -> None:
    """Execute the script again in new network and mount namespaces, unless this process has already done so."""
    if os.environ.get('REPRO_NAMESPACE_PID') != str(os.getpid()):
        os.environ['REPRO_NAMESPACE_PID'] = str(os.getpid())
        os.environ['PATH'] += ':/usr/sbin:/sbin'
        os.execvp('unshare', ['unshare', '-nm' if os.geteuid() == 0 else '-rnm', sys.executable, '-uB', *sys.argv])
    run_program('ip', 'link', 'set', 'lo', 'up')


def install_exit_handlers() -> None:
    """Exit with EXIT_SETUP_FAILURE after SIGTERM or an exception, for which Python's status would equal EXIT_BUG."""
    def exit_on_error(kind: type[BaseException], error: BaseException, traceback: types.TracebackType | None) -> None:
        sys.__excepthook__(kind, error, traceback)
        atexit._run_exitfuncs()
        os._exit(EXIT_SETUP_FAILURE)

    sys.excepthook = exit_on_error
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_SETUP_FAILURE))


def run_program(*arguments: str) -> str:
    """Return the standard output of a program, which must exit with status 0."""
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout


def get_option(name: str, default: int) -> int:
    """Return the value of the argument --name=VALUE."""
    return next((int(text.split('=')[1]) for text in sys.argv if text.startswith(f'--{name}=')), default)


def report_result(has_bug: object, summary: str) -> NoReturn:
    """Print summary, and exit with EXIT_BUG if has_bug is truthy."""
    print(summary)
    sys.exit(EXIT_BUG if has_bug else EXIT_PASS)


def require_equal(description: str, actual: object, expected: object) -> None:
    """Report a bug unless actual equals expected."""
    if actual != expected:
        report_result(True, f'{description}: expected {expected}, got {actual}')
