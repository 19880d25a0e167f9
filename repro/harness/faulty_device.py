"""A disk image served over FUSE, for a block device that can fail or stall. Requires root and /dev/fuse."""
import ctypes
import errno
import fcntl
import mmap
import os
import pathlib
import signal
import struct
import time

from harness.cluster import Cluster
from harness.disks import BLOCK_SIZE_BYTES
from harness.timing import poll_until

LIBC = ctypes.CDLL(None)
PR_SET_PDEATHSIG, MNT_DETACH, FIBMAP = 1, 2, 1
FUSE_GETATTR, FUSE_SETATTR, FUSE_OPEN, FUSE_READ, FUSE_WRITE = 3, 4, 14, 15, 16
FUSE_STATFS, FUSE_RELEASE, FUSE_FSYNC, FUSE_FLUSH, FUSE_INIT = 17, 18, 20, 25, 26
OPCODES_WITHOUT_REPLY = (2, 36, 42)


class FaultyDevice:
    """Mounts an ext4 file system as the disk of controller i."""

    def __init__(self, cluster: Cluster, i: int) -> None:
        # The server process shares the memory of faults.
        self.faults, self.path = mmap.mmap(-1, 32), cluster.disks.get_image_path(i)
        cluster.disks.create_ext4_image(i, '-E', 'lazy_itable_init=0')
        image = bytearray(pathlib.Path(self.path).read_bytes())
        descriptor = os.open('/dev/fuse', os.O_RDWR)
        options = f'fd={descriptor},rootmode=100000,user_id=0,group_id=0'
        assert LIBC.mount(b'image', self.path.encode(), b'fuse', 0, options.encode()) == 0, f'mount {options} failed'
        self.server_pid = os.fork()
        if self.server_pid == 0:
            try:
                signal.signal(signal.SIGTERM, signal.SIG_IGN)
                LIBC.prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
                self.serve_requests(descriptor, image)
            finally:
                os._exit(0)
        os.close(descriptor)
        # A controller cannot exit while the device stalls.
        cluster.cleanup.callback(self.set_faults)
        cluster.disks.device_cleanup.callback(self.stop_server)
        cluster.disks.mount_image(i)

    def stop_server(self) -> None:
        LIBC.umount2(self.path.encode(), MNT_DETACH)
        os.kill(self.server_pid, signal.SIGKILL)

    def set_faults(self, unreadable_block: int = 0, is_stalled: bool = False, delay_ms: int = 0,
                   unwritable_block: int = 0) -> None:
        """Reads of unreadable_block fail with EIO until it is written, like a pending sector that the drive remaps."""
        self.faults[:] = struct.pack('4q', unreadable_block, is_stalled, delay_ms, unwritable_block)

    def serve_requests(self, descriptor: int, image: bytearray) -> None:
        while True:
            request = os.read(descriptor, (1 << 17) + 4096)
            opcode, unique = struct.unpack_from('<IQ', request, 4)
            error, reply = 0, b''
            if opcode in OPCODES_WITHOUT_REPLY:
                continue
            elif opcode == FUSE_INIT:
                reply = struct.pack('<4I2HI', 7, 22, 0, 1 << 5, 12, 9, 1 << 17)
            elif opcode in (FUSE_GETATTR, FUSE_SETATTR):
                reply = struct.pack('<Q2I6Q10I', 3600, 0, 0, 1, len(image), len(image) // 512,
                                    0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, BLOCK_SIZE_BYTES, 0)
            elif opcode == FUSE_OPEN:
                reply = struct.pack('<Q2I', 1, 1, 0)  # FOPEN_DIRECT_IO
            elif opcode in (FUSE_READ, FUSE_WRITE):
                error, reply = self.transfer_blocks(opcode, request, image)
            elif opcode == FUSE_STATFS:
                reply = bytes(80)
            elif opcode not in (FUSE_RELEASE, FUSE_FSYNC, FUSE_FLUSH):
                error = errno.ENOSYS
            os.write(descriptor, struct.pack('<IiQ', 16 + len(reply), -error, unique) + reply)

    def transfer_blocks(self, opcode: int, request: bytes, image: bytearray) -> tuple[int, bytes]:
        """Return the errno and the reply of a read or write request."""
        poll_until(lambda: not struct.unpack('4q', self.faults)[1], 120, 0.01)
        unreadable_block, _, delay_ms, unwritable_block = struct.unpack('4q', self.faults)
        time.sleep(delay_ms / 1000)
        offset, size = struct.unpack_from('<QI', request, 48)
        has_unreadable_block = unreadable_block and offset <= unreadable_block * BLOCK_SIZE_BYTES < offset + size
        if opcode == FUSE_READ:
            return (errno.EIO, b'') if has_unreadable_block else (0, bytes(image[offset:offset + size]))
        if unwritable_block and offset <= unwritable_block * BLOCK_SIZE_BYTES < offset + size:
            return errno.EIO, b''
        if has_unreadable_block:
            self.faults[:8] = bytes(8)
        image[offset:offset + size] = request[80:80 + size]
        return 0, struct.pack('<2I', size, 0)


def find_device_block(path: str, offset_bytes: int) -> int:
    """Return the device block that holds offset_bytes of the file."""
    with open(path, 'rb') as file:
        return int(struct.unpack('i', fcntl.ioctl(file, FIBMAP, struct.pack('i', offset_bytes // BLOCK_SIZE_BYTES)))[0])
