"""A `heronfs dev` cluster, and the front ends that run against it."""

import json
import os
import select
import shlex
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
BINARY = Path(os.environ.get("HERONFS_BINARY", REPOSITORY / "target/release/heronfs")).resolve()
TIMEOUT_S = 120
ACCESS_KEY = "test-access-key"
SECRET_KEY = "test-secret-key"

# With these, `FAKETIME` or `FAKETIME_TIMESTAMP_FILE` offsets the wall clock of one process.
FAKETIME_VARIABLES = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    "FAKETIME_NO_CACHE": "1",
    "NO_FAKE_STAT": "1",
}


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 60) -> None:
    deadline = time.monotonic() + timeout_s
    while not condition():
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s: {description}"
        time.sleep(0.05)


def has_pending_stop(process_id: int) -> bool:
    status = Path(f"/proc/{process_id}/status").read_text()
    signal_mask = int(status.split("ShdPnd:")[1].split()[0], 16)
    return bool(signal_mask >> (signal.SIGSTOP - 1) & 1) and "\nState:\tR" in status


@contextmanager
def pause_processes(process_ids: list[int]) -> Iterator[None]:
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        # The other threads of a process run until its main thread gets a core and takes the signal.
        while any(map(has_pending_stop, process_ids)):
            time.sleep(0.001)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


def read_ready_record(process: subprocess.Popen) -> dict:
    """Return the JSON line that a server prints when it is ready."""
    assert select.select([process.stdout], [], [], TIMEOUT_S)[0], f"{process.args} is not ready"
    line = process.stdout.readline()
    assert line, f"{process.args} exited with {process.wait()}"
    return json.loads(line)


@dataclass
class Cluster:
    """`environment` is that of an administrator's client."""

    directory: Path
    environment: dict[str, str]

    def run(
        self, *arguments: object, input: bytes = b"", check: bool = True
    ) -> subprocess.CompletedProcess:
        """Run `heronfs` with `arguments`. The output is bytes."""
        argv = [BINARY, *map(str, arguments)]
        result = subprocess.run(
            argv, env=self.environment, input=input, capture_output=True, timeout=TIMEOUT_S
        )
        assert result.returncode == 0 or not check, f"{argv}: {result.stderr.decode()}"
        return result

    def list_peer_process_ids(self) -> list[int]:
        return [int(path.read_text()) for path in self.directory.glob("peers/*/pid")]

    def get_entry(self, path: str) -> dict:
        return json.loads(self.run("stat", "--json", path).stdout)

    @contextmanager
    def start(self, *arguments: object, **variables: str) -> Iterator[subprocess.Popen]:
        """Run `heronfs` in the background, and stop it with SIGTERM on exit."""
        argv = [BINARY, *map(str, arguments)]
        environment = self.environment | variables
        with subprocess.Popen(argv, env=environment, stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.terminate()
                try:
                    process.wait(TIMEOUT_S)
                finally:
                    process.kill()

    @contextmanager
    def start_s3(self, *arguments: object) -> Iterator[str]:
        """Run an S3 endpoint and yield its URL."""
        keys = {"HERONFS_S3_ACCESS_KEY": ACCESS_KEY, "HERONFS_S3_SECRET_KEY": SECRET_KEY}
        with self.start("s3", "--json", "--listen", "127.0.0.1:0", *arguments, **keys) as process:
            yield read_ready_record(process)["url"]

    @contextmanager
    def start_mount(self, mount_point: Path, *arguments: object) -> Iterator[subprocess.Popen]:
        mount_point.mkdir(exist_ok=True)
        with self.start("mount", *arguments, mount_point) as process:
            wait_until(lambda: process.poll() is not None or mount_point.is_mount(), "mount")
            assert process.poll() is None, f"heronfs mount exited with {process.returncode}"
            yield process


@contextmanager
def start_cluster(
    directory: Path, peer_count: int = 6, *options: object, **variables: str
) -> Iterator[Cluster]:
    """`options` are those of `heronfs dev`. `variables` are added to its environment."""
    environment = {"PATH": os.environ["PATH"], "HOME": str(directory), "TMPDIR": str(directory)}
    cluster = Cluster(directory, environment)
    options = ("--json", "--peers", peer_count, "--directory", directory, *options)
    with cluster.start("dev", *options, **variables) as process:
        read_ready_record(process)
        words = shlex.split((directory / "env").read_text(), comments=True)
        environment.update(word.split("=", 1) for word in words if word != "export")
        yield cluster
