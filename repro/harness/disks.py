"""Lost, restored, full and unsynced disks. Mounts require root, and all but tmpfs require loop devices."""
import contextlib
import fcntl
import os
import shutil
import struct
import subprocess
from collections.abc import Collection, Iterable

from harness.installation import Installation
from harness.script import run_program
from harness.timing import wait_until

BLOCK_SIZE_BYTES = 4096
# The size of one slot's cell in a history file.
CELL_SIZE_BYTES = 64
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587d, 2


def create_btrfs_image(path: str, size_mib: int) -> None:
    run_program('truncate', f'--size={size_mib}M', path)
    run_program('mkfs.btrfs', '--quiet', path)


class Disks:
    """The parameter i is the ID of the controller."""

    def __init__(self, installation: Installation) -> None:
        self.installation = installation
        self.shared_image_path = f'{installation.directory}/shared-image'
        self.mount_points: list[str] = []
        # Callbacks that remove block devices once their file systems are unmounted.
        self.device_cleanup = contextlib.ExitStack()

    def erase_data(self, ids: Iterable[int]) -> None:
        for i in ids:
            shutil.rmtree(self.installation.get_data_directory(i))

    def back_up_data(self, ids: Iterable[int]) -> None:
        for directory in map(self.installation.get_data_directory, ids):
            shutil.rmtree(f'{directory}.copy', ignore_errors=True)
            run_program('cp', '-a', directory, f'{directory}.copy')
            # A snapshot keeps the inode of birth. Earlier formats lack that file.
            with contextlib.suppress(FileNotFoundError):
                os.remove(f'{directory}.birth')
            with contextlib.suppress(OSError):
                os.link(f'{directory}/birth', f'{directory}.birth')

    def restore_data(self, ids: Collection[int], is_snapshot: bool = False) -> None:
        """With is_snapshot, keep the inode by which a controller detects that its directory is a copy."""
        self.erase_data(ids)
        for directory in map(self.installation.get_data_directory, ids):
            run_program('cp', '-a', f'{directory}.copy', directory)
            if is_snapshot:
                run_program('ln', '-f', f'{directory}.birth', f'{directory}/birth')

    def restore_data_in_place(self, ids: Iterable[int]) -> None:
        """Copy the backup over the existing files, which keep their inodes."""
        for directory in map(self.installation.get_data_directory, ids):
            # cp replaces a file that has a second link.
            os.remove(f'{directory}.birth')
            run_program('cp', '-a', f'{directory}.copy/.', directory)

    def get_image_path(self, i: int) -> str:
        return f'{self.installation.directory}/image{i}'

    def get_mount_point(self, i: int) -> str:
        """Fail unless controller i has its own file system, so that no fault affects one of the host."""
        directory = self.installation.get_disk_directory(i)
        assert directory in self.mount_points and os.path.ismount(directory), f'controller={i} has no file system'
        return directory

    def mount_file_system(self, mount_point: str, *arguments: str) -> None:
        os.makedirs(mount_point, exist_ok=True)
        run_program('mount', *arguments, mount_point)
        self.mount_points.append(mount_point)

    def unmount_file_system(self, mount_point: str) -> None:
        wait_until(lambda: subprocess.run(['umount', mount_point], capture_output=True).returncode == 0, 5)
        self.mount_points.remove(mount_point)

    def mount_tmpfs(self, i: int, size_kib: int) -> None:
        self.mount_file_system(self.installation.get_disk_directory(i), '-ttmpfs', f'-osize={size_kib}k', 'tmpfs')

    def mount_image(self, i: int) -> None:
        self.mount_file_system(self.installation.get_disk_directory(i), '-oloop', self.get_image_path(i))

    def create_ext4_image(self, i: int, *flags: str) -> None:
        run_program('mkfs.ext4', '-q', '-b', str(BLOCK_SIZE_BYTES), '-m', '0', *flags, self.get_image_path(i), '24M')

    def mount_ext4(self, i: int) -> None:
        self.create_ext4_image(i)
        self.mount_image(i)

    def mount_btrfs(self, i: int) -> None:
        create_btrfs_image(self.get_image_path(i), 128)
        self.mount_image(i)

    def remount_image(self, i: int) -> None:
        """Empty the page cache of the file system, as a reboot does."""
        self.unmount_file_system(self.get_mount_point(i))
        self.mount_image(i)

    def mount_shared_ext4(self) -> None:
        """Put all data directories on one ext4 file system."""
        run_program('mkfs.ext4', '-q', '-b', str(BLOCK_SIZE_BYTES), self.shared_image_path, '128M')
        self.mount_file_system(self.installation.disk_root, '-oloop', self.shared_image_path)

    def mount_shared_btrfs(self) -> None:
        """Put all data directories on one Btrfs file system."""
        create_btrfs_image(self.shared_image_path, 256)
        self.mount_file_system(self.installation.disk_root, '-oloop', self.shared_image_path)

    def discard_unsynced_writes(self, ids: Collection[int]) -> None:
        """Shut down the ext4 file systems of ids without a flush, and mount them again."""
        for i in ids:
            descriptor = os.open(self.get_mount_point(i), os.O_RDONLY)
            fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack('I', EXT4_GOING_FLAGS_NOLOGFLUSH))
            os.close(descriptor)
        for i in ids:
            self.remount_image(i)

    def discard_shared_unsynced_writes(self) -> None:
        """Replace the shared file system by a copy of the blocks that have reached its device."""
        copy_path = f'{self.shared_image_path}.copy'
        run_program('cp', '--sparse=always', self.shared_image_path, copy_path)
        self.unmount_file_system(self.installation.disk_root)
        self.shared_image_path = copy_path
        self.mount_file_system(self.installation.disk_root, '-oloop', copy_path)

    def fill_disk(self, i: int) -> None:
        with open(f'{self.get_mount_point(i)}/filler', 'ab', buffering=0) as filler:
            for size_bytes in (1 << 20, BLOCK_SIZE_BYTES):
                with contextlib.suppress(OSError):
                    for _ in range(4096):
                        filler.write(bytes(size_bytes))

    def free_disk(self, i: int) -> None:
        os.remove(f'{self.get_mount_point(i)}/filler')
        run_program('sync', '-f', self.get_mount_point(i))

    def freeze_disk(self, i: int) -> None:
        """Block every write until the script exits."""
        run_program('fsfreeze', '-f', self.get_mount_point(i))

    def unfreeze_all(self) -> None:
        for mount_point in self.mount_points:
            subprocess.run(['fsfreeze', '-u', mount_point], capture_output=True)

    def unmount_all(self) -> None:
        with self.device_cleanup:
            for mount_point in list(self.mount_points):
                self.unmount_file_system(mount_point)
