"""The only writer of a directory, which therefore knows the bytes of each version."""

import os
import random
import time
from collections.abc import Callable
from multiprocessing.synchronize import Event
from pathlib import Path

from audit.clients import (
    RequestError,
    describe_content,
    get_file_system,
    list_tools,
    open_descriptor,
    read_descriptor,
    record_read,
    record_request,
    send_command,
    send_s3_request,
)
from audit.cluster import Cluster

NAMES = ("a", "b", "c")
WRITER_MOUNTS = ("mount-0", "mount-1")
MAX_FILE_BYTES = 3 << 20
MUTATIONS_PER_DIRECTORY = 60
Changes = dict[str, bytes | None]
# A system call's name, and its offset, length or data.
Step = tuple[str, int, bytes]


def apply_step(content: bytearray, step: Step, source: bytes) -> None:
    call, offset, data = step
    if call == "truncate":
        content[offset:] = b""
    elif call == "copy":
        data = source[len(content) : offset]
        offset = len(content)
    elif call == "read":
        return
    content.extend(bytes(max(0, offset - len(content))))
    content[offset : offset + len(data)] = data


def run_steps(path: str, flags: int, source_path: str, models: list[tuple[Step, bytes]]) -> None:
    """Each step comes with the content that is expected after it."""
    with open_descriptor(path, flags) as descriptor:
        for (call, offset, data), expected in models:
            if call == "write":
                assert os.pwrite(descriptor, data, offset) == len(data)
            elif call == "truncate":
                os.ftruncate(descriptor, offset)
            elif call == "copy":
                with open_descriptor(source_path, os.O_RDONLY) as source:
                    while (size := os.fstat(descriptor).st_size) < len(expected):
                        if not os.copy_file_range(source, descriptor, offset - size, size, size):
                            break
            elif read_descriptor(descriptor, 0, 1 << 40) != expected:
                raise RequestError("invalid", "the descriptor does not return its own writes")
            if (size := os.fstat(descriptor).st_size) != len(expected):
                raise RequestError("invalid", f"st_size is {size}, expected {len(expected)}")


class Editor:
    def __init__(self, cluster: Cluster, generator: random.Random, directory: str) -> None:
        self.cluster, self.generator, self.directory = cluster, generator, directory
        self.contents: Changes = {f"{directory}/{name}": None for name in NAMES}

    def get_mounted_path(self, mount: str, path: str) -> str:
        return f"{self.cluster.directory / mount}{path}"

    def mutate(
        self, kind: str, interface: str, changes: Changes, request: Callable[[], object]
    ) -> bool:
        """Return whether the contents are still known."""

        def send_request() -> None:
            request()

        versions = {path: describe_content(content) for path, content in changes.items()}
        record = {"type": "write", "kind": kind, "interface": interface, "versions": versions}
        is_append = kind == "edit" and all(
            (content or b"").startswith(self.contents[path] or b"")
            for path, content in changes.items()
        )
        outcome = record_request(self.cluster, record | {"is_append": is_append}, send_request)
        if outcome == "ok":
            self.contents |= changes
        return outcome in ("ok", "unavailable")

    def select_length(self, limit: int) -> int:
        """Favor small lengths, and those at or beside a block boundary."""
        length = int(limit * self.generator.random() ** self.generator.choice([1, 1, 4]))
        aligned = (length >> 16 << 16) + self.generator.choice([-1, 0, 0, 1])
        return max(0, min(limit, self.generator.choice([length, aligned])))

    def generate_step(self, size: int, has_source: bool) -> Step:
        kind = self.generator.choice(["overwrite"] * 3 + ["append"] * 2 + ["truncate", "other"])
        data = self.generator.randbytes(1 + self.select_length(600_000))
        if kind == "overwrite":
            return ("write", self.select_length(size), data)
        if kind == "append" and size < MAX_FILE_BYTES:
            return ("write", size + self.generator.choice([0, 0, 0, 5000, 70_000]), data)
        if kind != "other":
            return ("truncate", max(0, size + 50_000 - self.select_length(size + 50_000)), b"")
        is_copy = has_source and self.generator.random() < 0.5
        return (
            ("copy", size + 1 + self.select_length(1 << 20), b"") if is_copy else ("read", 0, b"")
        )

    def edit_file(self, kind: str, mount: str, path: str, source_path: str) -> bool:
        source, old = self.contents[source_path] or b"", self.contents[path]
        content = bytearray(old or b"") if kind == "edit" else bytearray()
        steps: list[Step] = []
        if kind == "copy_file_range":
            length = self.generator.choice([len(source), self.select_length(len(source))])
            steps = [("copy", length + 1, b"")]
        elif kind == "create":
            steps = [("write", 0, self.generator.randbytes(self.select_length(MAX_FILE_BYTES)))]
        models = []
        for index in range(len(steps) + self.generator.choice([kind == "edit", 1, 1, 2, 5])):
            step = steps[index] if steps[index:] else self.generate_step(len(content), bool(source))
            apply_step(content, step, source)
            models.append((step, bytes(content)))
        flags = os.O_RDWR | (0 if kind == "edit" else os.O_CREAT | os.O_TRUNC)
        local, local_source = (self.get_mounted_path(mount, name) for name in (path, source_path))
        changes: Changes = {path: bytes(content)}
        return self.mutate(
            kind, mount, changes, lambda: run_steps(local, flags, local_source, models)
        )

    def remove_file(self, interface: str, path: str) -> bool:
        requests: dict[str, Callable[[], object]] = {
            "cli": lambda: send_command(self.cluster, "rm", path),
            "s3": lambda: send_s3_request(path, "-X", "DELETE"),
            "python": lambda: get_file_system(self.cluster).rm_file(path),
        }
        request = requests.get(interface, Path(self.get_mounted_path(interface, path)).unlink)
        return self.mutate("remove", interface, {path: None}, request)

    def put_file(self, interface: str, path: str) -> bool:
        data = self.generator.randbytes(self.select_length(MAX_FILE_BYTES))
        requests: dict[str, Callable[[], object]] = {
            "cli": lambda: send_command(self.cluster, "put", "-", path, input=data),
            "s3": lambda: send_s3_request(path, "-X", "PUT", "--data-binary", "@-", input=data),
            "python": lambda: get_file_system(self.cluster).pipe_file(path, data),
        }
        return self.mutate("put", interface, {path: data}, requests[interface])

    def copy_file(self, interface: str, path: str, source: str) -> bool:
        requests: dict[str, Callable[[], object]] = {
            "cli": lambda: send_command(self.cluster, "cp", source, path),
            "s3": lambda: send_s3_request(path, "-X", "PUT", "-H", f"x-amz-copy-source: {source}"),
            "python": lambda: get_file_system(self.cluster).cp_file(source, path),
        }
        return self.mutate("copy", interface, {path: self.contents[source]}, requests[interface])

    def run_mutation(self) -> bool:
        path, other = self.generator.sample(list(self.contents), 2)
        content, mount = self.contents[path], self.generator.choice(WRITER_MOUNTS)
        tool = self.generator.choice(list_tools())
        kinds = ["put", "create"]
        kinds += ["edit"] * 12 + ["truncate", "remove", "remove", "rename"] if content else []
        kinds += ["copy_file_range"] * 3 + ["copy"] if self.contents[other] else []
        kind, local = self.generator.choice(kinds), self.get_mounted_path(mount, path)
        if kind == "put":
            return self.put_file(tool, path)
        if kind == "copy":
            return self.copy_file(tool, path, other)
        if kind == "remove":
            return self.remove_file(self.generator.choice([tool, mount]), path)
        if kind == "rename":
            target = self.get_mounted_path(mount, other)
            return self.mutate(
                kind, mount, {path: None, other: content}, lambda: os.rename(local, target)
            )
        if kind == "truncate" and content:
            length = len(content) - self.select_length(len(content))
            changes: Changes = {path: content[:length]}
            return self.mutate(kind, mount, changes, lambda: os.truncate(local, length))
        return self.edit_file(kind, mount, path, other)

    def run_directory(self, stop: Event) -> None:
        """Leave one file, so that the blobs of the files that it shares with are reclaimed."""
        for _ in range(MUTATIONS_PER_DIRECTORY):
            if stop.is_set() or not self.run_mutation():
                return
            interface = self.generator.choice([*list_tools(), *WRITER_MOUNTS])
            record_read(self.cluster, interface, self.generator.choice(list(self.contents)))
            time.sleep(0.05)
        for path in [path for path, content in self.contents.items() if content is not None][1:]:
            self.remove_file("cli", path)
