"""Renames on two mounts that overlap between the kernel's lookups and the daemon's request."""

import os
import random
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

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
