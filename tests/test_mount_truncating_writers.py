"""A writer that has opened with O_TRUNC, beside the acknowledged changes of another host."""

import errno
import os

import pytest

from lock_helpers import LockProcess, run_local_call
from mount_helpers import MIB, append_bytes, expect_errno

TRUNCATE = os.O_WRONLY | os.O_CREAT | os.O_TRUNC
EARLIER_CONTENTS = {"absent": None, "empty": b"", "small": b"earlier", "large": b"e" * MIB}


@pytest.fixture(params=EARLIER_CONTENTS)
def log(request, directory):
    if (content := EARLIER_CONTENTS[request.param]) is not None:
        directory.write_remote("log", content)
    return directory / "log"


def edit_file(path) -> None:
    with open(os.open(path, os.O_WRONLY | os.O_CREAT), "wb") as file:
        file.write(b"remote")


def test_appends_after_a_truncation_follow_those_of_another_host(log, directory, second_directory):
    with open(os.open(log, TRUNCATE | os.O_APPEND), "wb", buffering=0) as writer:
        writer.write(b"first ")
        append_bytes(second_directory / "log", b"remote ")
        writer.write(b"second ")
        os.fsync(writer)
        append_bytes(second_directory / "log", b"again ")
        writer.write(b"third")
    assert log.read_bytes() == directory.read_remote("log") == b"remote first second again third"


@pytest.mark.parametrize("change", [lambda path: append_bytes(path, b"remote"), edit_file])
def test_replacement_erases_no_append_or_edit(log, directory, second_directory, change):
    with expect_errno(errno.ESTALE), open(log, "wb", buffering=0) as writer:
        writer.write(b"local")
        change(second_directory / "log")
    assert b"remote" in directory.read_remote("log")


@pytest.mark.parametrize("flags", [os.O_TRUNC, 0])
def test_replacement_follows_only_a_whole_file_with_a_rewritten_header(
    directory, second_directory, flags
):
    directory.write_remote("file", b"")
    descriptor = os.open(directory / "file", TRUNCATE)
    os.write(descriptor, b"last")
    with open(os.open(second_directory / "file", os.O_WRONLY | flags), "wb", 0) as first:
        first.write(bytes(10 * MIB))
        os.pwrite(first.fileno(), b"header", 0)
    assert run_local_call("close", descriptor) == (None if flags else "ESTALE")
    assert directory.read_remote("file")[:6] == (b"last" if flags else b"header")


def test_replacement_follows_that_of_another_host(log, directory, second_directory):
    with open(log, "wb", buffering=0) as writer:
        writer.write(b"local")
        (second_directory / "log").write_bytes(b"remote")
    assert directory.read_remote("log") == b"local"


def test_lock_lets_no_earlier_replacement_erase_an_append(directory, second_directory):
    directory.write_remote("log", b"earlier ")
    with LockProcess() as writer:
        descriptor = writer.open_file(directory / "log", TRUNCATE)
        assert writer.run_call("write", descriptor, b"local") == 5
        append_bytes(second_directory / "log", b"remote")
        writer.run_call("set_lock", descriptor, "flock", "EX")
        assert writer.run_call("close", descriptor) == "ESTALE"
    assert directory.read_remote("log") == b"earlier remote"


@pytest.mark.parametrize("flags", [0, os.O_APPEND])
def test_new_file_and_its_small_edit_have_a_hash(directory, flags):
    for content in b"new", b"edit":
        with open(os.open(directory / "file", os.O_WRONLY | os.O_CREAT | flags), "wb") as file:
            file.write(content)
        directory.write_remote("expected", directory.read_remote("file"))
        paths = [f"{directory.remote_path}/{name}" for name in ("file", "expected")]
        actual_hash, expected_hash = (directory.cluster.get_entry(it)["blake3"] for it in paths)
        assert actual_hash == expected_hash
