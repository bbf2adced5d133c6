"""Changes on two mounts that overlap between the kernel's lookups and the daemon's request."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from lock_helpers import LockProcess
from mount_helpers import MIB, repeat_in_thread, replace_with_copy

RACE_COUNT = 100
MAX_START_DELAY_S = 0.003


def try_rename(paths: tuple[Path, Path]) -> bool:
    time.sleep(random.uniform(0, MAX_START_DELAY_S))
    try:
        os.rename(*paths)
    except FileNotFoundError:
        return False
    return True


def race_renames(*renames: tuple[Path, Path]) -> list[bool]:
    with ThreadPoolExecutor(len(renames)) as executor:
        return list(executor.map(try_rename, renames))


def test_only_one_of_two_mounts_renames_a_file(directory, second_directory):
    for _ in range(RACE_COUNT):
        (directory / "queued").write_bytes(b"job")
        results = race_renames(
            (directory / "queued", directory / "claimed"),
            (second_directory / "queued", second_directory / "claimed"),
        )
        assert sorted(results) == [False, True]


def test_only_one_of_two_mounts_renames_a_directory_in_a_race(directory, second_directory):
    for _ in range(RACE_COUNT):
        (directory / "queued").mkdir()
        results = race_renames(
            (directory / "queued", directory / "claimed"),
            (second_directory / "queued", second_directory / "claimed"),
        )
        assert sorted(results) == [False, True]


def test_write_after_a_rename_race_is_committed(directory, second_directory):
    for _ in range(RACE_COUNT):
        for name in "a", "b":
            (second_directory / name).write_bytes(b"old")
        # The descriptor keeps the inode of the version that both renames affect.
        with open(directory / "b", "rb"):
            race_renames(
                (directory / "a", directory / "b"),
                (second_directory / "b", second_directory / "c"),
            )
            (directory / "c").write_bytes(b"new")
        assert (second_directory / "c").read_bytes() == b"new"


def test_open_sees_the_file_of_a_directory_that_another_client_recreated(directory):
    for content in [b"first", b"second", b"third"]:
        directory.write_remote("output/result", content)
        assert (directory / "output/result").read_bytes() == content
        directory.run("rm", "output", "-r")


@pytest.mark.parametrize("create", [Path.touch, Path.mkdir])
def test_mount_in_its_own_pid_namespace_does_not_repeat_a_rename(
    isolated_mount, second_directory, prefix, create
):
    paths = isolated_mount / "data" / prefix, second_directory
    with repeat_in_thread((isolated_mount / "data").stat):
        for index in range(RACE_COUNT):
            create(second_directory / "queued")
            renames = ((path / "queued", path / f"claimed-{index}") for path in paths)
            assert sorted(race_renames(*renames)) == [False, True]


def test_rename_onto_itself_during_a_replacement_keeps_the_file(directory, second_directory):
    path = directory / "file"
    path.write_bytes(b"old")

    # The reader must open the file between the rename's second lookup and its reply.
    def open_file() -> None:
        time.sleep(random.uniform(0, 5 * MAX_START_DELAY_S))
        descriptors.append(os.open(path, os.O_RDONLY))

    for index in range(RACE_COUNT):
        descriptors = [os.open(path, os.O_RDONLY)]
        with repeat_in_thread(partial(os.rename, path, path)), repeat_in_thread(open_file):
            (second_directory / "file").write_bytes(b"%d" % index)
            time.sleep(3 * MAX_START_DELAY_S)
        link_count = path.stat().st_nlink
        for descriptor in descriptors:
            os.close(descriptor)
        assert link_count == 1


def test_open_and_chmod_succeed_while_another_mount_replaces_the_file(directory, second_directory):
    # A lookup opens a file of one chunk by itself.
    directory.write_remote("source", b"a" * 5 * MIB)
    replace_file = partial(
        replace_with_copy, second_directory / "source", second_directory / "file"
    )
    replace_file()
    with (
        repeat_in_thread(replace_file),
        repeat_in_thread(replace_file),
        repeat_in_thread(replace_file),
    ):
        for _ in range(RACE_COUNT):
            (directory / "file").chmod(0o600)
            with open(directory / "file", "rb", buffering=0) as file:
                assert file.read(1) == b"a"


@pytest.mark.parametrize("is_lister", [False, True])
def test_open_listing_does_not_refuse_a_removed_name(directory, second_directory, is_lister):
    # An entry is used for 1 s, which a slow round exceeds.
    with LockProcess() as other:
        for name in "abcde":
            (second_directory / name).touch()
            with os.scandir(directory.path) as listing:
                next(listing)
                (second_directory / name).unlink()
                if is_lister:
                    (directory / name).mkdir()
                else:
                    assert other.run_call("mkdir", str(directory / name)) is None
