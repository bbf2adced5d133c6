"""Worker processes, which perform one operation at a time for the test."""

import os
import resource
import select
import signal
import traceback
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import cache
from multiprocessing import Pipe
from multiprocessing.connection import Connection
from multiprocessing.reduction import recv_handle, send_handle
from pathlib import Path

from differential.system_calls import InodeNumber, SystemCalls

OPERATION_TIMEOUT_S = 60


@dataclass(frozen=True)
class Operation:
    """`name` is `fork`, `exit` or a method of `SystemCalls`."""

    process: int
    name: str
    arguments: dict

    def __str__(self) -> str:
        arguments = ", ".join(f"{name}={value}" for name, value in self.arguments.items())
        return f"process {self.process}: {self.name}({arguments})"


def serve_operations(connection: Connection) -> None:
    """Run in a worker until `connection` is closed. After a `fork`, the child continues here."""
    signal.signal(signal.SIGCHLD, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    perform_operation = SystemCalls()
    try:
        connection.send(os.getpid())
        while True:
            name, arguments = connection.recv()
            if name != "fork":
                connection.send(perform_operation(name, arguments))
                continue
            other_connection = Connection(recv_handle(connection))
            if os.fork() == 0:
                connection, other_connection = other_connection, connection
                connection.send(os.getpid())
            other_connection.close()
    except (EOFError, ConnectionError):
        pass
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(0)


class Worker:
    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.process_descriptor = os.pidfd_open(connection.recv())

    def call_operation(self, name: str, **arguments: object) -> object:
        try:
            self.connection.send((name, arguments))
            return (
                self.connection.recv() if self.connection.poll(OPERATION_TIMEOUT_S) else "timeout"
            )
        except (EOFError, ConnectionError):
            return "killed by a signal"

    def fork_child(self) -> "Worker":
        connection, child_connection = Pipe()
        self.connection.send(("fork", {}))
        with child_connection:
            send_handle(self.connection, child_connection.fileno(), None)
        return Worker(connection)

    def exit_process(self) -> str | None:
        """Return once the kernel has closed the worker's descriptors."""
        self.connection.close()
        has_exited = select.select([self.process_descriptor], [], [], OPERATION_TIMEOUT_S)[0]
        with suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.process_descriptor, signal.SIGKILL)
        os.close(self.process_descriptor)
        return None if has_exited else "timeout"


@cache
def get_fork_server() -> Worker:
    """Return the parent of each sequence's first worker. It starts before any file is opened."""
    connection, child_connection = Pipe()
    if os.fork() == 0:
        connection.close()
        serve_operations(child_connection)
    child_connection.close()
    return Worker(connection)


class WorkerGroup:
    """The processes of one run of a sequence."""

    def __init__(self, root: Path) -> None:
        self.workers = {0: get_fork_server().fork_child()}
        self.inode_indexes: dict[InodeNumber, int] = {}
        error = self.workers[0].call_operation("set_root", root=str(root))
        assert error is None, f"chdir to {root}: {error}"

    def run_operation(self, operation: Operation) -> object:
        worker = self.workers[operation.process]
        if operation.name == "fork":
            self.workers[operation.arguments["child"]] = worker.fork_child()
            return None
        if operation.name == "exit":
            return self.workers.pop(operation.process).exit_process()
        return self.normalize_result(worker.call_operation(operation.name, **operation.arguments))

    def normalize_result(self, result: object) -> object:
        if isinstance(result, InodeNumber):
            return f"inode {self.inode_indexes.setdefault(result, len(self.inode_indexes))}"
        return list(map(self.normalize_result, result)) if isinstance(result, list) else result


@contextmanager
def start_workers(root: Path) -> Iterator[WorkerGroup]:
    group = WorkerGroup(root)
    try:
        yield group
    finally:
        for worker in group.workers.values():
            worker.exit_process()
