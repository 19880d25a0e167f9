"""The operator's `gridpact` commands."""
import dataclasses
import json
import subprocess
from collections.abc import Iterable

from harness.cluster_file import Document, TextEdit, parse_document
from harness.installation import Installation
from harness.settings import API_PORT


@dataclasses.dataclass(frozen=True)
class CommandResult:
    exit_status: int
    stdout: str
    stderr: str

    @property
    def text(self) -> str:
        return (self.stdout + self.stderr).strip()


class CommandLine:
    """A command raises TimeoutExpired after timeout_s, and RuntimeError if it fails while check is true."""

    def __init__(self, installation: Installation, default_timeout_s: float) -> None:
        self.installation, self.default_timeout_s = installation, default_timeout_s

    def run_command(self, *arguments: object, check: bool = True, timeout_s: float = 0) -> CommandResult:
        process = subprocess.run([self.installation.binary, *map(str, arguments)], capture_output=True, text=True,
                                 timeout=timeout_s or self.default_timeout_s)
        result = CommandResult(process.returncode, process.stdout, process.stderr)
        if check and result.exit_status:
            raise RuntimeError(f'arguments={arguments}: exit_status={result.exit_status}, expected 0: {result.text}')
        return result

    def run_with_address(self, i: int, *arguments: object, check: bool = True, timeout_s: float = 0) -> CommandResult:
        """Select controller i with --address."""
        return self.run_command(*arguments, '--address', f'127.0.0.1:{API_PORT + i}', check=check, timeout_s=timeout_s)

    def run_with_id(self, i: int, *arguments: object, check: bool = True) -> CommandResult:
        """Select controller i with --config and --id."""
        return self.run_command(*arguments, '--config', self.installation.config_path, '--id', i, check=check)

    def run_with_data_directory(self, i: int, *arguments: object, check: bool = True) -> CommandResult:
        """Select the files of controller i with --data-dir."""
        return self.run_command(*arguments, '--data-dir', self.installation.get_data_directory(i), check=check)

    def show_configuration(self, i: int) -> str:
        """Return the cluster file that is in force at controller i."""
        return self.run_with_address(i, 'config', 'show').stdout

    def show_document(self, i: int) -> Document:
        return parse_document(self.show_configuration(i))

    def apply_document(self, i: int, document: Document, *flags: str, check: bool = True) -> CommandResult:
        path = self.installation.write_document(document)
        return self.run_with_address(i, 'config', 'apply', path, *flags, check=check)

    def write_edit(self, i: int, edit_text: TextEdit) -> str:
        """Write an edit of the cluster file that is in force at controller i, and return its path."""
        text = self.show_configuration(i)
        assert edit_text(text) != text, f'edit_text changes nothing in {text}'
        return self.installation.write_file('edited.yaml', edit_text(text))

    def apply_edit(self, i: int, edit_text: TextEdit, *, check: bool = True, timeout_s: float = 0) -> CommandResult:
        path = self.write_edit(i, edit_text)
        return self.run_with_address(i, 'config', 'apply', path, check=check, timeout_s=timeout_s)

    def apply_offline(self, i: int, path: str) -> None:
        """Prepare a record of the cluster file path at stopped controller i, and install it at all controllers."""
        record_path = f'{self.installation.directory}/record'
        self.run_with_data_directory(i, 'config', 'offline', 'prepare', path, '--out', record_path)
        for site in self.installation.ids:
            self.run_with_data_directory(site, 'config', 'offline', 'install', record_path)

    def prepare_rewind(self) -> None:
        self.run_command('rewind', 'prepare', '--config', self.installation.config_path)

    def apply_rewind(self, i: int, *flags: str, check: bool = True) -> CommandResult:
        data_directory = self.installation.get_data_directory(i)
        return self.run_with_id(i, 'rewind', 'apply', '--data-dir', data_directory, *flags, check=check)

    def rewind_directories(self, ids: Iterable[int] | None = None) -> list[str]:
        """Run steps 2 to 4 of docs/rewind.md for ids, by default all. Return the output of each `rewind apply`."""
        self.prepare_rewind()
        return [self.apply_rewind(i).stdout for i in (self.installation.ids if ids is None else ids)]

    def read_report(self, first_slot: int, last_slot: int, *flags: object) -> tuple[CommandResult, Document]:
        """Return the event report as text and as JSON."""
        arguments = ['record', '--config', self.installation.config_path, '--from', first_slot, '--to', last_slot]
        result = self.run_command(*arguments, *flags, check=False)
        return result, json.loads(self.run_command(*arguments, *flags, '--json', check=False).stdout or '{}')
