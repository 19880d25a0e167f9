"""Offsets CLOCK_REALTIME of a child process by patching its vDSO, as audit/clocks.go does. Requires amd64."""
import ctypes
import os
import pathlib
import re
import signal
import struct
import subprocess
from collections.abc import Sequence
from typing import Any

LIBC = ctypes.CDLL(None)
PTRACE_TRACEME, PTRACE_DETACH, SHT_DYNSYM = 0, 17, 11
# The patch is an offset of 8 bytes, in nanoseconds, and a clock_gettime that adds it to CLOCK_REALTIME.
PATCH_SIZE_BYTES, OFFSET_SIZE_BYTES = 64, 8
CLOCK_GETTIME_CODE = bytes.fromhex(
    'b8e4000000 0f05 85ff 7525 48690600ca9a3b 48034608 480305dbffffff 31d2 b900ca9a3b 48f7f1 488906 48895608 31c0 c3')


def find_symbol_offset(image: bytes, name: bytes) -> int:
    """Return the value of the dynamic symbol name in the ELF64 image."""
    table_offset, entry_size, section_count = struct.unpack_from('<Q10xHH', image, 0x28)
    sections = [struct.unpack_from('<IIQQQQI', image, table_offset + index * entry_size)
                for index in range(section_count)]
    symbols_offset, symbols_size, names_index = next(section[4:] for section in sections if section[1] == SHT_DYNSYM)
    for offset in range(symbols_offset, symbols_offset + symbols_size, 24):
        name_offset, value = struct.unpack_from('<I4xQ', image, offset)
        if image.startswith(name + b'\0', sections[names_index][4] + name_offset):
            return int(value)
    raise LookupError(f'the vDSO has no symbol name={name!r}')


class WallClock:
    def __init__(self, pid: int) -> None:
        mappings = pathlib.Path(f'/proc/{pid}/maps').read_text()
        self.vdso_address, end = (int(text, 16) for text in re.findall(r'(?m)^(\w+)-(\w+) .*\[vdso]', mappings)[0])
        self.memory = open(f'/proc/{pid}/mem', 'r+b', buffering=0)
        self.image = os.pread(self.memory.fileno(), end - self.vdso_address, self.vdso_address)
        self.patch_address, self.is_patched = end - PATCH_SIZE_BYTES, CLOCK_GETTIME_CODE in self.image

    def install_patch(self, offset_s: float) -> None:
        """The process must be stopped."""
        assert self.image.endswith(bytes(PATCH_SIZE_BYTES)), f'the vDSO lacks {PATCH_SIZE_BYTES} bytes of padding'
        entry_address = self.vdso_address + find_symbol_offset(self.image, b'__vdso_clock_gettime')
        code_address = self.patch_address + OFFSET_SIZE_BYTES
        os.pwrite(self.memory.fileno(), CLOCK_GETTIME_CODE, code_address)
        jump_instruction = struct.pack('<Bi', 0xe9, code_address - entry_address - 5)
        os.pwrite(self.memory.fileno(), jump_instruction, entry_address)
        self.is_patched = True
        self.set_offset(offset_s)

    def set_offset(self, offset_s: float) -> None:
        assert self.is_patched, f'cannot set offset_s={offset_s}: the process started without a clock offset'
        os.pwrite(self.memory.fileno(), struct.pack('<q', int(offset_s * 1e9)), self.patch_address)


def start_process(command: Sequence[str], clock_offset_s: float, **options: Any) -> subprocess.Popen[bytes]:
    """Start a process whose wall clock is clock_offset_s ahead from its first instruction. options go to Popen."""
    if not clock_offset_s:
        return subprocess.Popen(command, **options)
    process = subprocess.Popen(command, preexec_fn=lambda: LIBC.ptrace(PTRACE_TRACEME, 0, None, None), **options)
    os.waitpid(process.pid, 0)
    WallClock(process.pid).install_patch(clock_offset_s)
    assert LIBC.ptrace(PTRACE_DETACH, process.pid, None, None) == 0, f'PTRACE_DETACH of pid={process.pid} failed'
    return process


def attach_wall_clock(process: subprocess.Popen[bytes], offset_s: float = 0) -> WallClock:
    """Patch a running process that started without a clock offset. It is paused meanwhile."""
    process.send_signal(signal.SIGSTOP)
    os.waitid(os.P_PID, process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
    clock = WallClock(process.pid)
    clock.install_patch(offset_s)
    process.send_signal(signal.SIGCONT)
    return clock
