"""The programs of the two-mount history. Each is a process that logs its operations.

One program keeps replacing the directory `project/current` and its parent. Jobs enter that
directory and keep working there after it has been renamed. A subdirectory `id-N` identifies it.
"""

import errno
import itertools
import json
import os
import random
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from multiprocessing.synchronize import Event
from pathlib import Path

from audit.cluster import Record

ID_PREFIX = "id-"
LOG_NAME = "log"
INITIAL_STATE = "initial\n"
# Each job is the only writer of the file with its name, and all append to the log.
JOB_NAMES = [f"job-{index}" for index in range(6)]
ERROR_DELAY_S = 0.1


def find_directory_id(directory: Path) -> str | None:
    return next((name for name in os.listdir(directory) if name.startswith(ID_PREFIX)), None)


def rotate_directories(volumes: list[Path], seed: int, stop: Event) -> None:
    generator = random.Random(seed)
    for index in itertools.count():
        volume = generator.choice(volumes)
        staging, project = volume / f"staging-{index}", volume / "project"
        with suppress(OSError):
            staging.mkdir()
            for name in JOB_NAMES:
                (staging / name).write_text(INITIAL_STATE)
            # In the other directories, the jobs race to create the log.
            if index % 3 < 2:
                with (staging / LOG_NAME).open("w") as log:
                    os.fsync(log)
            (staging / f"{ID_PREFIX}{index}").mkdir()
            with suppress(FileNotFoundError):
                generator.choice([project, project / "current"]).rename(volume / f"archive-{index}")
            project.mkdir(exist_ok=True)
            staging.rename(project / "current")
        if stop.wait(generator.uniform(0.2, 2)):
            return


@dataclass
class Job:
    name: str
    volume: Path
    history_path: Path
    generator: random.Random
    directory_id: str | None = None
    line_numbers: Iterator[int] = field(default_factory=itertools.count)

    def generate_line(self) -> str:
        padding = "x" * self.generator.choice([0, 0, 100, 5000])
        return f"{self.directory_id} {self.name} {next(self.line_numbers)} {padding}\n"

    @contextmanager
    def record_operation(self, kind: str, content: str | None) -> Iterator[Record]:
        """Log the block as one operation. It is acknowledged unless the block raises an error."""
        record = {"job": self.name, "directory": self.directory_id, "kind": kind}
        record |= {"content": content, "error": None, "start": time.monotonic()}
        try:
            yield record
        except OSError as error:
            record["error"] = errno.errorcode[error.errno]
            raise
        finally:
            with self.history_path.open("a") as history:
                print(json.dumps(record | {"end": time.monotonic()}), file=history)

    def get_append_kind(self) -> str:
        return "append" if os.path.exists(LOG_NAME) else "create_and_append"

    def append_and_close(self) -> None:
        line = self.generate_line()
        with self.record_operation(self.get_append_kind(), line), open(LOG_NAME, "a") as log:
            log.write(line)

    def append_through_shell(self) -> None:
        """The shell keeps a duplicate of the descriptor while `cat` checks its own close."""
        line = self.generate_line()
        with self.record_operation(self.get_append_kind(), line):
            command = ["sh", "-c", f"cat >> {LOG_NAME} && true"]
            if subprocess.run(command, input=line, text=True, capture_output=True).returncode:
                raise OSError(errno.EIO, "cat failed")

    def append_synchronously(self) -> None:
        descriptor = os.open(LOG_NAME, os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
        try:
            for _ in range(3):
                line = self.generate_line()
                with self.record_operation("append", line):
                    assert os.write(descriptor, line.encode()) == len(line)
        finally:
            os.close(descriptor)

    def read_log(self) -> None:
        with self.record_operation("read", None) as record:
            record["content"] = [
                line.rstrip("x") for line in Path(LOG_NAME).read_text().splitlines()
            ]

    def overwrite_state(self) -> None:
        line = self.generate_line()
        with self.record_operation("overwrite", line), open(self.name, "w") as file:
            file.write(line)
            file.flush()
            time.sleep(self.generator.choice([0, 0, 0.2]))

    def replace_state(self) -> None:
        line, temporary_path = self.generate_line(), Path(f"{self.name}.new")
        with self.record_operation("replace", line):
            temporary_path.write_text(line)
            temporary_path.rename(self.name)

    def remove_state(self) -> None:
        with self.record_operation("remove", None):
            Path(self.name).unlink(missing_ok=True)

    def run_operations(self, stop: Event) -> None:
        operations = [
            *(self.append_and_close, self.append_through_shell, self.append_synchronously),
            *(self.read_log, self.overwrite_state, self.replace_state, self.remove_state),
        ]
        while not stop.is_set():
            try:
                if self.directory_id is None or self.generator.random() < 0.03:
                    self.directory_id = None
                    os.chdir(self.volume / "project/current")
                    self.directory_id = find_directory_id(Path())
                else:
                    self.generator.choice(operations)()
            except OSError as error:
                if error.errno == errno.ENOTCONN:
                    self.directory_id = None
                time.sleep(ERROR_DELAY_S)
