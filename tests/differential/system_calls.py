"""The operations of a sequence, as one worker process performs them."""

import ctypes
import errno
import fcntl
import hashlib
import mmap
import os
import random
import stat
from collections.abc import Callable
from dataclasses import dataclass

MAPPING_BYTES = 1 << 20
MS_SYNC = 4

# Python's mmap keeps a duplicate of the descriptor, so no mapping would outlive the last close.
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.mmap.restype = ctypes.c_long


@dataclass(frozen=True)
class InodeNumber:
    """Two runs agree if the same operations return equal numbers, whatever their values."""

    value: int


def generate_bytes(seed: int, length: int) -> bytes:
    return random.Random(seed).randbytes(length)


def describe_bytes(data: bytes) -> str:
    return f"{len(data)} bytes {hashlib.sha1(data).hexdigest()[:12]}"


def describe_status(status: os.stat_result) -> list:
    fields = [InodeNumber(status.st_ino), stat.filemode(status.st_mode)]
    return fields if stat.S_ISDIR(status.st_mode) else [*fields, status.st_size, status.st_nlink]


def call_libc(name: str, *arguments: int) -> int:
    result = getattr(LIBC, name)(*map(ctypes.c_long, arguments))
    if result == -1:
        raise OSError(ctypes.get_errno(), name)
    return result


def repeat_transfer(transfer: Callable[[int], int], length: int) -> int:
    """Call `transfer` with the byte count so far until that is `length`, or the input ends."""
    total = 0
    while total < length and (count := transfer(total)):
        total += count
    return total


class SystemCalls:
    """Each public method is an operation.

    A `slot` names a descriptor of the process, and a `mapping` one of its mappings. A path that
    starts with `/` is relative to the root of the sequence, and any other to the working directory.
    """

    def __init__(self) -> None:
        self._root = ""
        self._descriptors: dict[int, int] = {}
        self._addresses: dict[int, int] = {}

    def __call__(self, name: str, arguments: dict) -> object:
        """Return the result of the operation `name`, or the name of its error number."""
        try:
            return getattr(self, name)(**arguments)
        except OSError as error:
            return errno.errorcode[error.errno]

    def _resolve_path(self, path: str) -> str:
        return self._root + path if path.startswith("/") else path

    def set_root(self, root: str) -> None:
        self._root = root
        os.chdir(root)

    def get_proc_path(self, slot: int) -> str:
        return f"/proc/{os.getpid()}/fd/{self._descriptors[slot]}"

    def open(self, new_slot: int, path: str, flags: str) -> None:
        bits = sum(getattr(os, f"O_{name}") for name in flags.split("|"))
        self._descriptors[new_slot] = os.open(self._resolve_path(path), bits, 0o644)

    def close(self, slot: int) -> None:
        os.close(self._descriptors.pop(slot))

    def dup(self, slot: int, new_slot: int) -> None:
        self._descriptors[new_slot] = os.dup(self._descriptors[slot])

    def set_append(self, slot: int, is_enabled: bool) -> None:
        fcntl.fcntl(self._descriptors[slot], fcntl.F_SETFL, os.O_APPEND if is_enabled else 0)

    def flock(self, slot: int, mode: str) -> None:
        fcntl.flock(self._descriptors[slot], getattr(fcntl, f"LOCK_{mode}") | fcntl.LOCK_NB)

    def lseek(self, slot: int, offset: int, whence: int) -> int:
        return os.lseek(self._descriptors[slot], offset, whence)

    def read(self, slot: int, length: int) -> str:
        return describe_bytes(os.read(self._descriptors[slot], length))

    def pread(self, slot: int, offset: int, length: int) -> str:
        return describe_bytes(os.pread(self._descriptors[slot], length, offset))

    def write(self, slot: int, length: int, seed: int) -> int:
        return os.write(self._descriptors[slot], generate_bytes(seed, length))

    def pwrite(self, slot: int, offset: int, length: int, seed: int) -> int:
        return os.pwrite(self._descriptors[slot], generate_bytes(seed, length), offset)

    def ftruncate(self, slot: int, offset: int) -> None:
        os.ftruncate(self._descriptors[slot], offset)

    def fallocate(self, slot: int, offset: int, length: int) -> None:
        call_libc("fallocate", self._descriptors[slot], 0, offset, length)

    def fsync(self, slot: int) -> None:
        os.fsync(self._descriptors[slot])

    def fstat(self, slot: int) -> list:
        return describe_status(os.fstat(self._descriptors[slot]))

    def fchmod(self, slot: int, permissions: int) -> None:
        os.fchmod(self._descriptors[slot], permissions)

    def sendfile_to_memory(self, slot: int, offset: int, length: int) -> str:
        source, target = self._descriptors[slot], os.memfd_create("output")
        try:
            repeat_transfer(
                lambda total: os.sendfile(target, source, offset + total, length - total), length
            )
            return describe_bytes(os.pread(target, length, 0))
        finally:
            os.close(target)

    def sendfile(self, slot: int, source_slot: int, offset: int, length: int) -> int:
        source, target = self._descriptors[source_slot], self._descriptors[slot]
        return repeat_transfer(
            lambda total: os.sendfile(target, source, offset + total, length - total), length
        )

    def copy_file_range(self, slot: int, source_slot: int, offset: int, length: int) -> int:
        source, target = self._descriptors[source_slot], self._descriptors[slot]
        return repeat_transfer(
            lambda total: os.copy_file_range(source, target, length - total, offset + total), length
        )

    def mmap(self, slot: int, new_mapping: int, is_writable: bool, is_shared: bool) -> None:
        protection = mmap.PROT_READ | (mmap.PROT_WRITE if is_writable else 0)
        flags = mmap.MAP_SHARED if is_shared else mmap.MAP_PRIVATE
        self._addresses[new_mapping] = call_libc(
            "mmap", 0, MAPPING_BYTES, protection, flags, self._descriptors[slot], 0
        )

    def read_mapping(self, mapping: int, offset: int, length: int) -> str:
        return describe_bytes(ctypes.string_at(self._addresses[mapping] + offset, length))

    def write_mapping(self, mapping: int, offset: int, length: int, seed: int) -> None:
        ctypes.memmove(self._addresses[mapping] + offset, generate_bytes(seed, length), length)

    def msync(self, mapping: int) -> None:
        call_libc("msync", self._addresses[mapping], MAPPING_BYTES, MS_SYNC)

    def munmap(self, mapping: int) -> None:
        call_libc("munmap", self._addresses.pop(mapping), MAPPING_BYTES)

    def stat(self, path: str) -> list:
        return describe_status(os.stat(self._resolve_path(path)))

    def truncate(self, path: str, offset: int) -> None:
        os.truncate(self._resolve_path(path), offset)

    def rename(self, path: str, new_path: str) -> None:
        os.rename(self._resolve_path(path), self._resolve_path(new_path))

    def unlink(self, path: str) -> None:
        os.unlink(self._resolve_path(path))

    def rename_directory(self, directory: str, new_directory: str) -> None:
        self.rename(directory, new_directory)

    def mkdir(self, directory: str) -> None:
        os.mkdir(self._resolve_path(directory), 0o755)

    def rmdir(self, directory: str) -> None:
        os.rmdir(self._resolve_path(directory))

    def chdir(self, parent: str) -> None:
        os.chdir(self._resolve_path(parent))

    def readdir(self, parent: str) -> list:
        entries = sorted(os.scandir(self._resolve_path(parent)), key=lambda entry: entry.name)
        return [[entry.name, entry.is_dir(), InodeNumber(entry.inode())] for entry in entries]
