"""What belongs to one process: its copy of the native library, and its clients.

A forked child inherits the library's global variables, but not the threads that use them: locks
may be held, wait queues list threads that do not exist, and the random generator would repeat
the keys and nonces of the parent. So the child loads another copy, which has its own variables.
"""

from __future__ import annotations

import atexit
import ctypes
import importlib.util
import os
import sys
import threading
import warnings
from importlib.machinery import ExtensionFileLoader
from types import ModuleType
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from heronfs._native import Client

LIBRARY_NAME = "heronfs._native"
MFD_CLOEXEC = 1


def create_memory_file(name: bytes) -> int:
    """Like `os.memfd_create`, which a CPython that was built for an old glibc lacks, as conda's."""
    descriptor: int = ctypes.CDLL(None, use_errno=True).memfd_create(name, MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), "memfd_create")
    return descriptor


def load_library_copy(path: str, generation: int) -> ModuleType:
    with open(create_memory_file(b"heronfs-native"), "wb") as copy, open(path, "rb") as original:
        while os.sendfile(copy.fileno(), original.fileno(), None, 1 << 30):
            pass
        # The dynamic linker reuses a library whose path it knows, such as that of an ancestor.
        copy_path = f"/proc/self/fd/{'./' * generation}{copy.fileno()}"
        loader = ExtensionFileLoader(LIBRARY_NAME, copy_path)
        specification = importlib.util.spec_from_loader(LIBRARY_NAME, loader)
        assert specification is not None
        library = importlib.util.module_from_spec(specification)
        loader.exec_module(library)
        return library


class ProcessState:
    def __init__(self, generation: int) -> None:
        """`generation` is the number of forks since the import of this module."""
        self.generation = generation
        self._lock = threading.RLock()
        self._library: ModuleType | None = None
        self._clients: dict[tuple[str, ...], Client] = {}

    def get_library(self) -> ModuleType:
        with self._lock:
            if self._library is None:
                inherited = sys.modules.get(LIBRARY_NAME) if self.generation > 0 else None
                if inherited is None:
                    self._library = importlib.import_module(LIBRARY_NAME)
                else:
                    self._library = load_library_copy(str(inherited.__file__), self.generation)
            return self._library

    def get_client(self, arguments: tuple[str, ...]) -> Client:
        """Return the client that all file systems with these `arguments` share."""
        with self._lock:
            if arguments not in self._clients:
                client = self._clients[arguments] = self.get_library().Client(list(arguments))
                if client.expiry_warning:
                    warnings.warn(client.expiry_warning, stacklevel=1)
            return self._clients[arguments]

    def close_clients(self) -> None:
        for client in list(self._clients.values()):
            client.close()


current = ProcessState(0)


def replace_state() -> None:
    global current
    current = ProcessState(current.generation + 1)


os.register_at_fork(after_in_child=replace_state)
atexit.register(lambda: current.close_clients())
