"""A directory as two clients see it: through a mount, and through the command line."""

import ctypes
import errno
import json
import mmap
import os
import platform
import re
import signal
import struct
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import pytest

from local_cluster import TIMEOUT_S, Cluster, wait_until

LEASE_BOUND_S = 10
MIB = 1 << 20

# A mount answers from its directory leases for less than this without the index.
DIRECTORY_LEASE_S = 1


@dataclass
class MountedDirectory:
    """`directory / name` is on the mount. The methods use a second client."""

    cluster: Cluster
    path: Path
    remote_path: str

    def __truediv__(self, name: str) -> Path:
        return self.path / name

    def run(self, command: str, name: str, *arguments: object, **options):
        return self.cluster.run(command, f"{self.remote_path}/{name}", *arguments, **options)

    def read_remote(self, name: str) -> bytes:
        return self.run("cat", name).stdout

    def write_remote(self, name: str, content: bytes) -> None:
        self.cluster.run("put", "-", f"{self.remote_path}/{name}", input=content)

    def has_remote(self, name: str) -> bool:
        exit_code = self.run("stat", name, check=False).returncode
        assert exit_code in (0, 3)
        return exit_code == 0

    def list_version_sizes(self, name: str) -> list[int]:
        """Return the sizes, newest first."""
        lines = self.run("versions", name, "--json").stdout.splitlines()
        return [json.loads(line)["size"] for line in lines]


def create_directory(cluster: Cluster, mount_point: Path, name: str) -> MountedDirectory:
    cluster.run("mkdir", f"/data/{name}")
    return MountedDirectory(cluster, mount_point / "data" / name, f"/data/{name}")


@contextmanager
def expect_errno(expected: int) -> Iterator[None]:
    with pytest.raises(OSError) as raised:
        yield
    assert errno.errorcode[raised.value.errno] == errno.errorcode[expected]


@contextmanager
def repeat_in_thread(function: Callable[[], object]) -> Iterator[None]:
    is_stopped = threading.Event()

    def repeat_function() -> None:
        while not is_stopped.is_set():
            function()

    with ThreadPoolExecutor(1) as pool:
        repetition = pool.submit(repeat_function)
        try:
            yield
        finally:
            is_stopped.set()
        repetition.result()


@contextmanager
def map_without_descriptor(descriptor: int, length: int) -> Iterator[ctypes.Array]:
    """Map a file as C does. `mmap.mmap` calls `fstat`, and keeps a duplicate of `descriptor`."""
    libc, size = ctypes.CDLL(None), ctypes.c_size_t(length)
    libc.mmap.restype = ctypes.c_void_p
    access = mmap.PROT_READ | mmap.PROT_WRITE
    address = libc.mmap(None, size, access, mmap.MAP_SHARED, descriptor, ctypes.c_long(0))
    try:
        yield (ctypes.c_char * length).from_address(address)
    finally:
        libc.munmap(ctypes.c_void_p(address), size)


def replace_with_copy(source_path: Path, path: Path) -> None:
    """Rename a copy that shares the chunks of `source_path` over `path`."""
    copy_path, length = path.with_name(f"new-{threading.get_ident()}"), source_path.stat().st_size
    with open(source_path, "rb") as source, open(copy_path, "wb") as copy:
        assert os.copy_file_range(source.fileno(), copy.fileno(), length) == length
    copy_path.rename(path)


def run_asynchronous_io(call: str, descriptor: int, buffer: object, offset: int = 0) -> int:
    """Run `pread` or `pwrite` with `io_submit`, and return its result."""
    call_numbers = {"x86_64": (206, 207, 208, 209), "aarch64": (0, 1, 4, 2)}
    io_setup, io_destroy, io_getevents, io_submit = call_numbers[platform.machine()]
    libc, context, event = ctypes.CDLL(None), ctypes.c_ulong(), (ctypes.c_int64 * 4)()
    opcode = ["pread", "pwrite"].index(call)
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    request = struct.pack("16xHxxIQQQ16x", opcode, descriptor, address, len(buffer), offset)
    assert libc.syscall(io_setup, 1, ctypes.byref(context)) == 0
    assert libc.syscall(io_submit, context, 1, ctypes.byref(ctypes.c_char_p(request))) == 1
    assert libc.syscall(io_getevents, context, 1, 1, event, None) == 1
    assert libc.syscall(io_destroy, context) == 0
    return event[2]


def is_stale(descriptor: int) -> bool:
    try:
        os.pread(descriptor, 1, 0)
    except OSError as error:
        assert error.errno == errno.ESTALE
        return True
    return False


def append_bytes(path: Path, content: bytes) -> None:
    with open(path, "ab") as file:
        file.write(content)


def run_shell(script: str, directory: Path) -> subprocess.CompletedProcess:
    return subprocess.run(["sh", "-c", script], cwd=directory, capture_output=True, check=False)


def find_watchdog(daemon: subprocess.Popen) -> int:
    """`pgrep` reads every command line, and so waits for any process whose memory map is locked."""
    start_times = {}

    def find_children() -> bool:
        for name in filter(str.isdigit, os.listdir("/proc")):
            with suppress(OSError):
                fields = Path(f"/proc/{name}/stat").read_bytes().rpartition(b")")[2].split()
                if fields and int(fields[1]) == daemon.pid:
                    start_times[int(name)] = int(fields[19]), int(name)
        return bool(start_times)

    # A scan during a restart can miss both processes.
    wait_until(find_children, "a watchdog")
    return max(start_times, key=start_times.__getitem__)


def count_waiting_threads(process_id: int, function_pattern: str) -> int:
    thread_count = 0
    for path in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(OSError):
            thread_count += bool(re.search(function_pattern, (path / "wchan").read_text()))
    return thread_count


def wait_for_request(process: subprocess.Popen) -> None:
    wait_channel = Path(f"/proc/{process.pid}/wchan")
    wait_until(
        lambda: re.search("request_wait_answer|fuse", wait_channel.read_text()), "a FUSE request"
    )


def list_spool_paths(daemon: subprocess.Popen, cache_directory: Path) -> list[Path]:
    """Return the links in `/proc` to the spool files of `daemon` in `cache_directory`."""
    spool_paths = []
    for link in Path(f"/proc/{daemon.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if Path(os.readlink(link)).match(f"{cache_directory}/heronfs-spool-*/*.data"):
                spool_paths.append(link)
    return spool_paths


def list_recovery_files(cache_directory: Path) -> list[Path]:
    return sorted((cache_directory / f"heronfs-recovery-{os.geteuid()}").iterdir())


READ_METHODS = ("pread", "sendfile", "splice", "mmap")
READER_SOURCE = """
import errno, mmap, os, sys
descriptor, method = os.open(sys.argv[1], os.O_RDONLY), sys.argv[2]
mapping = mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) if method == "mmap" else None
pipe_reader, pipe_writer = os.pipe()

def read_byte(offset):
    if method in ("pread", "mmap"):
        return mapping[offset : offset + 1] if mapping else os.pread(descriptor, 1, offset)
    if method == "sendfile":
        return os.read(pipe_reader, os.sendfile(pipe_writer, descriptor, offset, 1))
    return os.read(pipe_reader, os.splice(descriptor, pipe_writer, 1, offset_src=offset))

for line in sys.stdin:
    try:
        print(read_byte(int(line)).decode(), flush=True)
    except OSError as error:
        print(errno.errorcode[error.errno], flush=True)
"""


class ByteReader(subprocess.Popen):
    """A process that keeps `path` open, and reads single bytes with one of `READ_METHODS`."""

    def __init__(self, path: Path, method: str) -> None:
        argv = [sys.executable, "-c", READER_SOURCE, path, method]
        super().__init__(argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.stale_result = "SIGBUS" if method == "mmap" else "ESTALE"

    def request_byte(self, offset: int = 0) -> None:
        print(offset, file=self.stdin, flush=True)

    def receive_result(self) -> str:
        """Return the byte, or the name of the error or of the signal."""
        return self.stdout.readline().strip() or signal.Signals(-self.wait(TIMEOUT_S)).name

    def read_byte(self, offset: int = 0) -> str:
        self.request_byte(offset)
        return self.receive_result()
