"""Describes where the processes of a job that has not ended, and the mounts, are blocked."""

import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from audit.cluster import Cluster

LOG_LINE_COUNT = 20
FUSE_CONNECTIONS = Path("/sys/fs/fuse/connections")


def describe_process_tree(process_id: int) -> Iterator[str]:
    """Yield the open files, and the system call and kernel stack of each thread."""
    process = Path(f"/proc/{process_id}")
    # The process can exit at any time.
    with suppress(OSError):
        paths = [str(link.readlink()) for link in (process / "fd").iterdir()]
        yield f"process {process_id}: {[path for path in paths if path.startswith('/')]}"
    for thread in process.glob("task/*"):
        with suppress(OSError):
            name, system_call = ((thread / it).read_text().strip() for it in ("comm", "syscall"))
            frames = [line.split()[1] for line in (thread / "stack").read_text().splitlines()]
            if not any(frame.startswith(("futex", "ep_poll")) for frame in frames):
                yield f"  thread {thread.name} ({name}): {system_call}\n    {' '.join(frames)}"
    children = subprocess.run(["pgrep", "--parent", str(process_id)], capture_output=True)
    for child_id in children.stdout.split():
        yield from describe_process_tree(int(child_id))


def describe_mounts(cluster: Cluster) -> Iterator[str]:
    for line in Path("/proc/self/mountinfo").read_text().splitlines():
        _, _, device, _, mount_point, *_ = line.split()
        if (daemon := cluster.daemons.get(Path(mount_point).name)) is None:
            continue
        yield f"mount {mount_point}"
        # `fusectl` need not be mounted.
        with suppress(OSError):
            waiting = FUSE_CONNECTIONS / device.split(":")[1] / "waiting"
            yield f"unanswered requests: {waiting.read_text().strip()}"
        yield from describe_process_tree(daemon.pid)
        yield from Path(f"{mount_point}.log").read_text().splitlines()[-LOG_LINE_COUNT:]


def describe_stuck_jobs(cluster: Cluster, process_ids: list[int]) -> str:
    lines = [line for process_id in process_ids for line in describe_process_tree(process_id)]
    return "\n".join([*lines, *describe_mounts(cluster)])
