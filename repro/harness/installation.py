"""The binary and the files of a cluster."""
import pathlib
import tempfile

from harness.cluster_file import Document, TextEdit, format_document


class Installation:
    def __init__(self, size: int, binary: str) -> None:
        # An assignment to binary upgrades or downgrades every process that starts afterwards.
        self.binary = binary
        self.ids = list(range(size))
        self.directory = tempfile.mkdtemp(prefix='gridpact-cluster-')
        self.config_path = f'{self.directory}/cluster.yaml'
        self.disk_root = f'{self.directory}/disks'
        self.document_count = 0

    def get_disk_directory(self, i: int) -> str:
        return f'{self.disk_root}/{i}'

    def get_data_directory(self, i: int) -> str:
        return f'{self.get_disk_directory(i)}/data'

    def get_log_path(self, i: int) -> str:
        return f'{self.directory}/log{i}'

    def read_log(self, i: int) -> str:
        return pathlib.Path(self.get_log_path(i)).read_text()

    def write_file(self, name: str, text: str) -> str:
        """Write text to the file name in the cluster's directory, and return its path."""
        path = pathlib.Path(self.directory, name)
        path.write_text(text)
        return str(path)

    def write_document(self, document: Document) -> str:
        """Write document to a new cluster file, and return its path."""
        self.document_count += 1
        return self.write_file(f'edited{self.document_count}.yaml', format_document(document))

    def read_cluster_file(self) -> str:
        return pathlib.Path(self.config_path).read_text()

    def edit_cluster_file(self, edit_text: TextEdit) -> None:
        """Edit the installed cluster file, which controllers read at their start."""
        pathlib.Path(self.config_path).write_text(edit_text(self.read_cluster_file()))
