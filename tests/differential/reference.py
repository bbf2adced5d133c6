"""The run on a local directory. It gives each expected result, and what must be saved by then."""

import errno
import os
import stat
import tempfile
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field, replace
from itertools import groupby
from operator import eq
from pathlib import Path

from differential.system_calls import MAPPING_BYTES, describe_bytes
from differential.workers import Operation, WorkerGroup, start_workers

# tmpfs does not reuse inode numbers, unlike ext4.
LOCAL_DIRECTORY = "/dev/shm"
WRITE_OPERATIONS = {"write", "pwrite", "sendfile", "copy_file_range"}


def is_error(result: object) -> bool:
    return result in errno.errorcode.values()


def describe_file(path: Path, ignored_extents: Iterable[slice] = ()) -> str:
    content = bytearray(path.read_bytes())
    for extent in ignored_extents:
        content[extent] = bytes(len(content[extent]))
    return describe_bytes(content)


def describe_tree(root: Path) -> dict[str, str]:
    return {
        str(path.relative_to(root)): stat.filemode(path.stat().st_mode)
        + ("" if path.is_dir() else f" {describe_file(path)}")
        for path in root.rglob("*")
    }


@dataclass
class Inode:
    descriptor: int
    # Each content that the file has had since its first open, the current one last.
    contents: list[str] = field(default_factory=list)
    # The offset and the bytes of each store through a shared mapping that is not yet synced.
    mapped_stores: list[tuple[int, bytes]] = field(default_factory=list)

    def get_size(self) -> int:
        return os.fstat(self.descriptor).st_size

    def list_dirty_extents(self) -> Iterator[slice]:
        """Yield the parts of `mapped_stores` that nothing has overwritten."""
        for offset, stored in self.mapped_stores:
            current = os.pread(self.descriptor, len(stored), offset)
            for is_equal, run in groupby(map(eq, stored, current)):
                start, offset = offset, offset + sum(1 for _ in run)
                if is_equal:
                    yield slice(start, offset)

    def record_content(self) -> None:
        content = describe_bytes(os.pread(self.descriptor, self.get_size(), 0))
        if [content] != self.contents[-1:]:
            self.contents.append(content)


@dataclass
class Handle:
    """A descriptor or a mapping. Its duplicates, also in other processes, share this object."""

    inode: Inode
    # The arguments of the `open` or the `mmap`.
    arguments: dict
    # For each process with an unacknowledged write, the index in `inode.contents` after that write.
    write_indexes: dict[int, int] = field(default_factory=dict)


@dataclass
class Step:
    operation: Operation
    expected_result: object
    # After an acknowledgement, another client must read one of `saved_contents` at `saved_path`.
    saved_path: str | None = None
    saved_contents: list[str] = field(default_factory=list)
    ignored_extents: list[slice] = field(default_factory=list)


@dataclass
class Trace:
    steps: list[Step] = field(default_factory=list)
    final_tree: dict[str, str] = field(default_factory=dict)


@dataclass
class ReferenceRun:
    root: Path
    group: WorkerGroup
    cleanup: ExitStack
    trace: Trace = field(default_factory=Trace)
    inodes: dict[int, Inode] = field(default_factory=dict)
    # By process, then by slot or mapping. No number is both a slot and a mapping.
    handles: dict[int, dict[int, Handle]] = field(default_factory=lambda: {0: {}})

    def validate_operation(self, operation: Operation) -> Operation | None:
        """Return `operation`, limited to what POSIX specifies, or None if it cannot run."""
        handles, arguments = self.handles.get(operation.process), operation.arguments
        numbers = [arguments[key] for key in ("slot", "source_slot", "mapping") if key in arguments]
        if handles is None or any(number not in handles for number in numbers):
            return None
        if len(numbers) == 2 and handles[numbers[0]].inode is handles[numbers[1]].inode:
            return None
        if operation.name in ("read_mapping", "write_mapping"):
            handle = handles[arguments["mapping"]]
            size = min(handle.inode.get_size(), MAPPING_BYTES)
            if size == 0 or not (
                operation.name == "read_mapping" or handle.arguments["is_writable"]
            ):
                return None
            offset = arguments["offset"] % size
            extent = {"offset": offset, "length": min(arguments["length"], size - offset)}
            return replace(operation, arguments=arguments | extent)
        return operation

    def add_operation(self, candidate: Operation) -> Step | None:
        if not (operation := self.validate_operation(candidate)):
            return None
        step = Step(operation, self.group.run_operation(operation))
        self.trace.steps.append(step)
        if not is_error(step.expected_result):
            handle = self.update_handles(operation)
            for inode in self.inodes.values():
                inode.record_content()
            if handle:
                self.record_acknowledgement(step, handle)
        return step

    def update_handles(self, operation: Operation) -> Handle | None:
        """Return the existing handle that `operation` has used."""
        process, arguments = operation.process, operation.arguments
        handles, number = self.handles[process], arguments.get("slot", arguments.get("mapping"))
        match operation.name:
            case "open":
                inode = self.open_inode(process, arguments["new_slot"])
                handles[arguments["new_slot"]] = Handle(inode, arguments)
            case "mmap":
                handles[arguments["new_mapping"]] = Handle(handles[number].inode, arguments)
            case "dup":
                handles[arguments["new_slot"]] = handles[number]
            case "close" | "munmap":
                return handles.pop(number)
            case "fork":
                self.handles[arguments["child"]] = dict(handles)
            case "exit":
                del self.handles[process]
        return handles.get(number)

    def open_inode(self, process: int, slot: int) -> Inode:
        path = self.group.workers[process].call_operation("get_proc_path", slot=slot)
        number = os.stat(path).st_ino
        if number not in self.inodes:
            self.inodes[number] = Inode(os.open(path, os.O_RDONLY))
            self.cleanup.callback(os.close, self.inodes[number].descriptor)
        return self.inodes[number]

    def record_acknowledgement(self, step: Step, handle: Handle) -> None:
        name, process = step.operation.name, step.operation.process
        is_write = name in WRITE_OPERATIONS and step.expected_result != 0
        is_mapped_write = name == "write_mapping" and handle.arguments["is_shared"]
        if is_write or is_mapped_write or name == "ftruncate":
            handle.write_indexes[process] = len(handle.inode.contents) - 1
        if is_mapped_write:
            offset, length = (step.operation.arguments[key] for key in ("offset", "length"))
            stored = os.pread(handle.inode.descriptor, length, offset)
            handle.inode.mapped_stores.append((offset, stored))
        if name == "fsync" or (name == "msync" and process in handle.write_indexes):
            handle.inode.mapped_stores.clear()
        is_synchronous = is_write and "SYNC" in handle.arguments["flags"]
        if process in handle.write_indexes and (
            is_synchronous or name in ("close", "fsync", "msync")
        ):
            # The saved version may include any later change by another descriptor.
            step.saved_contents = handle.inode.contents[handle.write_indexes.pop(process) :]
            status = os.fstat(handle.inode.descriptor)
            for path in self.root.rglob("*"):
                if os.path.samestat(path.stat(), status):
                    step.saved_path = str(path.relative_to(self.root))
        if is_synchronous and step.saved_path:
            # Linux writes back only the range of a synchronous write, not other dirty pages.
            step.ignored_extents = list(handle.inode.list_dirty_extents())
            step.saved_contents = [describe_file(self.root / step.saved_path, step.ignored_extents)]


@contextmanager
def start_reference_run() -> Iterator[ReferenceRun]:
    """The run's trace is complete on exit."""
    with ExitStack() as stack:
        root = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=LOCAL_DIRECTORY)))
        run = ReferenceRun(root, stack.enter_context(start_workers(root)), stack)
        yield run
        run.trace.final_tree = describe_tree(root)


def record_trace(operations: list[Operation]) -> Trace:
    with start_reference_run() as run:
        for operation in operations:
            run.add_operation(operation)
    return run.trace
