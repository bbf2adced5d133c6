"""Directory leases: answers without the index, and none that is stale after a change."""

import errno
import os
import shutil
import stat
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from pathlib import Path

import pytest

from local_cluster import pause_processes, start_cluster, wait_until
from mount_helpers import DIRECTORY_LEASE_S, create_directory, expect_errno

# The index grants no lease on a directory for 2 s after a recall.
CONTENTION_S = 2.1


def describe_tree(root: Path) -> dict[str, object]:
    """Return what listings, `stat` and reads show at and below `root`."""
    descriptions: dict[str, object] = {".": (root.stat().st_mode, root.stat().st_mtime_ns)}
    for path in root.rglob("*"):
        status = path.lstat()
        content = path.read_bytes() if stat.S_ISREG(status.st_mode) else None
        descriptions[str(path.relative_to(root))] = (status.st_mode, status.st_mtime_ns, content)
    descriptions["new exists"] = os.path.lexists(root / "a/new")
    return descriptions


CHANGES = {
    "create": lambda root: (root / "a/new").write_bytes(b"new"),
    "replace": lambda root: (root / "a/b/file").write_bytes(b"other"),
    "unlink": lambda root: (root / "a/b/file").unlink(),
    "move file": lambda root: (root / "a/b/file").rename(root / "a/new"),
    "move ancestor": lambda root: (root / "a").rename(root / "moved"),
    "move directory": lambda root: (root / "a/b").rename(root / "a/new"),
    "mkdir": lambda root: (root / "a/new").mkdir(),
    "rmdir": lambda root: (root / "a/empty").rmdir(),
    "symlink": lambda root: (root / "a/new").symlink_to("b"),
    "chmod file": lambda root: (root / "a/b/file").chmod(0o600),
    "chmod directory": lambda root: (root / "a/b").chmod(0o700),
    "utime directory": lambda root: os.utime(root / "a/b", (5, 5)),
}


@pytest.mark.parametrize("change", CHANGES)
def test_change_is_seen_at_once_by_its_mount_and_by_a_holder(directory, second_directory, change):
    (directory / "a/b").mkdir(parents=True)
    (directory / "a/empty").mkdir()
    (directory / "a/b/file").write_bytes(b"content")
    before = describe_tree(directory.path)
    assert describe_tree(second_directory) == before
    CHANGES[change](directory.path)
    after = describe_tree(second_directory)
    assert after != before
    assert describe_tree(directory.path) == after


def test_recursive_removal_and_restore_are_seen_at_once(directory):
    (directory / "a/b").mkdir(parents=True)
    (directory / "a/b/file").write_bytes(b"content")
    descriptor = os.open(directory / "a/b", os.O_RDONLY)
    assert os.listdir(descriptor) == ["file"]
    directory.run("rm", "a", "-r")
    with expect_errno(errno.ENOENT):
        os.stat("file", dir_fd=descriptor)
    os.close(descriptor)
    time.sleep(CONTENTION_S)
    assert os.listdir(directory.path) == []
    directory.run("undelete", "a", "-r")
    assert (directory / "a/b/file").read_bytes() == b"content"


def test_leases_answer_without_the_index_only_until_they_end(prefix, tmp_path):
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--timeout", "1s"),
    ):
        directory = create_directory(cluster, tmp_path / "mount", prefix)
        (directory / "file").write_bytes(b"content")
        expected = describe_tree(directory.path)

        # A busy machine can let a lease lapse.
        def is_answered_during_outage() -> bool:
            assert describe_tree(directory.path) == expected
            with pause_processes(cluster.list_peer_process_ids()), suppress(OSError):
                assert describe_tree(directory.path) == expected
                time.sleep(DIRECTORY_LEASE_S)
                with expect_errno(errno.EIO):
                    (directory / "file").stat()
                return True
            return False

        wait_until(is_answered_during_outage, "an answer from leases")


def test_paused_holder_delays_a_writer_and_then_sees_its_change(cluster, prefix, tmp_path):
    with cluster.start_mount(tmp_path / "mount") as daemon:
        directory = create_directory(cluster, tmp_path / "mount", prefix)

        def is_removal_delayed() -> bool:
            directory.write_remote("file", b"content")
            time.sleep(CONTENTION_S)
            assert (directory / "file").read_bytes() == b"content"
            with pause_processes([daemon.pid]):
                started_at = time.monotonic()
                directory.run("rm", "file")
                delay_s = time.monotonic() - started_at
            assert os.listdir(directory.path) == []
            assert not (directory / "file").exists()
            return delay_s > 0.4

        wait_until(is_removal_delayed, "a write that waits for the lease")


def test_files_of_a_directory_with_several_pages_are_listed_and_read(directory, tmp_path):
    contents = {f"file-{index}": str(index).encode() for index in range(1300)}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    directory.cluster.run("put", "-r", tmp_path, f"{directory.remote_path}/tree")
    for _ in range(2):
        assert (directory / "tree/file-999").read_bytes() == b"999"
        assert not (directory / "tree/file-9999").exists()
        assert sorted(os.listdir(directory / "tree")) == sorted(contents)
    assert {name: (directory / "tree" / name).read_bytes() for name in contents} == contents


def create_exclusively(path: Path) -> int:
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL)


def start_run_of_creations(directory: Path) -> None:
    """Make the mount reserve all names of the new `directory`."""
    directory.mkdir()
    for index in range(3):
        os.close(create_exclusively(directory / f"first-{index}"))


@pytest.mark.parametrize("delay_s", [0, 0.5])
def test_open_file_of_a_run_keeps_its_name_from_another_mount(directory, second_directory, delay_s):
    start_run_of_creations(directory / "run")
    descriptor = create_exclusively(directory / "run/pending")
    time.sleep(delay_s)
    with expect_errno(errno.EEXIST):
        create_exclusively(second_directory / "run/pending")
    os.close(create_exclusively(second_directory / "run/other"))
    with expect_errno(errno.EEXIST):
        create_exclusively(directory / "run/other")
    os.write(descriptor, b"content")
    os.close(descriptor)
    assert directory.read_remote("run/pending") == b"content"


def test_creation_that_a_paused_run_blocks_reports_that_cause(cluster, prefix, tmp_path):
    with cluster.start_mount(tmp_path / "mount") as daemon:
        directory, indexes = create_directory(cluster, tmp_path / "mount", prefix), count()

        # A busy machine can end the run before the pause.
        def is_creation_blocked() -> bool:
            run = f"run-{next(indexes)}"
            start_run_of_creations(directory / run)
            with pause_processes([daemon.pid]):
                result = directory.run("mkdir", f"{run}/other", "--timeout", "3s", check=False)
            return result.returncode == 4 and b"another client is creating files" in result.stderr

        wait_until(is_creation_blocked, "an error that names the reservation")
        directory.run("mkdir", f"run-{next(indexes) - 1}/other")


def test_names_and_directory_of_a_run_are_free_after_their_removal(directory, second_directory):
    for index, root in enumerate([directory.path, second_directory]):
        start_run_of_creations(directory / f"run-{index}")
        descriptor = create_exclusively(directory / f"run-{index}/unlinked")
        (directory / f"run-{index}/unlinked").unlink()
        os.close(descriptor)
        (directory / f"run-{index}/subdirectory").mkdir()
        shutil.rmtree(root / f"run-{index}")
    assert os.listdir(directory.path) == []


def test_each_name_has_one_exclusive_creator_during_a_run(directory, second_directory):
    def create_files(run: Path) -> set[str]:
        names = set()
        for name in map(str, range(30)):
            with suppress(FileExistsError):
                descriptor = create_exclusively(run / name)
                names.add(name)
                os.write(descriptor, b"content")
                os.close(descriptor)
        return names

    with ThreadPoolExecutor(2) as pool:
        for run in ("a", "b", "c"):
            start_run_of_creations(directory / run)
            own_names, other_names = pool.map(
                create_files, [directory / run, second_directory / run]
            )
            assert not own_names & other_names
            assert len(own_names | other_names) == 30


def test_prefetched_sibling_is_not_served_after_its_replacement(directory, tmp_path):
    contents = {f"{index:02}": os.urandom(1 + index * 9000) for index in range(30)}
    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    directory.cluster.run("put", "-r", tmp_path, f"{directory.remote_path}/tree")
    for name in contents:
        if name == "20":
            contents["21"] = b"replaced"
            directory.write_remote("tree/21", contents["21"])
        assert (directory / "tree" / name).read_bytes() == contents[name]
