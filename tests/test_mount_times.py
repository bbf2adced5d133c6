"""The times that a mount reports around a commit."""

import os
import time

import pytest


def get_times(status):
    return status.st_mtime_ns, status.st_ctime_ns


@pytest.mark.parametrize("mode", ["wb", "ab", "xb"])
def test_commit_keeps_the_times_that_its_writer_has_seen(directory, second_directory, mode):
    if mode != "xb":
        directory.write_remote("file", b"old")
    with open(directory / "file", mode, buffering=0) as file:
        file.write(b"new")
        seen = os.fstat(file.fileno())
        time.sleep(0.1)
        (second_directory / "output").touch()
    assert get_times((directory / "file").stat()) == get_times(seen)
    remote_times = [(second_directory / name).stat().st_mtime_ns for name in ("file", "output")]
    assert remote_times[0] > remote_times[1]

    (directory / "file").rename(directory / "moved")
    moved = (directory / "moved").stat()
    assert moved.st_mtime_ns == seen.st_mtime_ns and moved.st_ctime_ns > seen.st_ctime_ns
    os.utime(second_directory / "moved", ns=(0, 123))
    assert (directory / "moved").stat().st_mtime_ns == 123


def test_writers_mount_dates_a_version_after_what_was_built_before_it(directory, second_directory):
    with open(directory / "input", "wb", buffering=0) as file:
        os.fstat(file.fileno())
        file.write(b"new")
        time.sleep(0.1)
        (second_directory / "output").touch()
    assert (directory / "input").stat().st_mtime_ns > (directory / "output").stat().st_mtime_ns


def test_open_new_file_advances_the_times_of_its_directory(directory, second_directory):
    history = [get_times(directory.path.stat())]
    with open(directory / "new", "wb"):
        history.append(get_times(directory.path.stat()))
        (directory / "new").unlink()
        history.append(get_times(directory.path.stat()))
    for times in zip(*history, strict=True):
        assert times[0] < times[1] < times[2]
    os.utime(second_directory, ns=(0, history[0][0]))
    assert directory.path.stat().st_mtime_ns == history[0][0]
