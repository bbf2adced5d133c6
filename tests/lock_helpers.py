"""A process that takes file locks on request."""

import ast
import errno
import fcntl
import functools
import mmap
import os
import select
import socket
import sqlite3
import struct
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import TIMEOUT_S

LOCK_KINDS = ("flock", "posix", "ofd")
LOCK_TYPES = {"SH": fcntl.F_RDLCK, "EX": fcntl.F_WRLCK, "UN": fcntl.F_UNLCK}
STRUCT_FLOCK = struct.Struct("hhqqi4x")
# In Python 3.11, concurrent calls of `ast.parse` can raise `SystemError`.
PARSER_LOCK = threading.Lock()


def set_lock(
    descriptor: int, kind: str, mode: str, start=0, length=0, is_blocking: bool = False
) -> None:
    """`kind` is one of `LOCK_KINDS`, and `mode` a key of `LOCK_TYPES`."""
    if kind == "flock":
        flags = 0 if is_blocking else fcntl.LOCK_NB
        fcntl.flock(descriptor, getattr(fcntl, f"LOCK_{mode}") | flags)
    else:
        name = ("F_OFD_SETLK" if kind == "ofd" else "F_SETLK") + ("W" if is_blocking else "")
        argument = STRUCT_FLOCK.pack(LOCK_TYPES[mode], os.SEEK_SET, start, length, 0)
        fcntl.fcntl(descriptor, getattr(fcntl, name), argument)


def wait_for_lock(descriptor: int, kind: str, mode: str, start=0, length=0) -> None:
    set_lock(descriptor, kind, mode, start, length, is_blocking=True)


def open_in_thread(path: str) -> int:
    """The thread that opens `path` ends before this returns."""
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(os.open, path, os.O_RDWR | os.O_CREAT).result()


def find_conflict(descriptor: int, mode: str, start=0, length=0) -> tuple | None:
    """Return the type, start, length and process ID that `F_GETLK` reports."""
    argument = STRUCT_FLOCK.pack(LOCK_TYPES[mode], os.SEEK_SET, start, length, 0)
    lock_type, _, *fields = STRUCT_FLOCK.unpack(fcntl.fcntl(descriptor, fcntl.F_GETLK, argument))
    return None if lock_type == fcntl.F_UNLCK else (lock_type, *fields)


@functools.cache
def get_mapping(descriptor: int) -> mmap.mmap:
    return mmap.mmap(descriptor, 0, prot=mmap.PROT_READ)


def read_mapped_byte(descriptor: int) -> bytes:
    return get_mapping(descriptor)[:1]


@functools.cache
def get_writable_mapping(descriptor: int) -> mmap.mmap:
    return mmap.mmap(descriptor, 0)


def create_writable_mapping(descriptor: int) -> None:
    get_writable_mapping(descriptor)


def store_mapped_byte(descriptor: int, value: bytes) -> None:
    get_writable_mapping(descriptor)[:1] = value


@functools.cache
def get_socket_pair() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair()


def send_descriptor(descriptor: int) -> None:
    """Keep the file open in a socket's queue, without a descriptor."""
    socket.send_fds(get_socket_pair()[0], [b"."], [descriptor])


@functools.cache
def get_connection(path: str) -> sqlite3.Connection:
    return sqlite3.connect(path, isolation_level=None)


def run_sql(path: str, statement: str) -> list[tuple] | str:
    """Return the rows, or the message of the error."""
    try:
        return get_connection(path).execute(statement).fetchall()
    except sqlite3.Error as error:
        return str(error)


class LockProcess(subprocess.Popen):
    """Calls functions of this module and of `os`. An error is returned as its name."""

    def __init__(self) -> None:
        pipe = subprocess.PIPE
        super().__init__([sys.executable, __file__], stdin=pipe, stdout=pipe, text=True)

    def __exit__(self, *exception) -> None:
        self.kill()
        super().__exit__(*exception)

    def start_call(self, *call: object) -> None:
        print(repr(call), file=self.stdin, flush=True)

    def has_result(self, timeout_s: float = 0) -> bool:
        return bool(select.select([self.stdout], [], [], timeout_s)[0])

    def receive_result(self) -> object:
        assert self.has_result(TIMEOUT_S), f"no result in {TIMEOUT_S} s"
        line = self.stdout.readline()
        with PARSER_LOCK:
            return ast.literal_eval(line)

    def run_call(self, *call: object) -> object:
        self.start_call(*call)
        return self.receive_result()

    def open_file(self, path: Path, flags: int = os.O_RDWR | os.O_CREAT) -> int:
        descriptor = self.run_call("open", str(path), flags)
        assert isinstance(descriptor, int), descriptor
        return descriptor


def run_local_call(name: str, *arguments: object) -> object:
    """Like `LockProcess.run_call`, in this process."""
    try:
        return (globals().get(name) or getattr(os, name))(*arguments)
    except OSError as error:
        return "EDEADLK" if error.errno == errno.EDEADLK else errno.errorcode[error.errno]


if __name__ == "__main__":
    for line in sys.stdin:
        print(repr(run_local_call(*ast.literal_eval(line))), flush=True)
