"""Open files that another client changes, and the flags and attributes of calls."""

import errno
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

import pytest

from local_cluster import pause_processes, start_cluster, wait_until
from mount_helpers import (
    DIRECTORY_LEASE_S,
    LEASE_BOUND_S,
    MIB,
    expect_errno,
    list_spool_paths,
    repeat_in_thread,
    replace_with_copy,
)

RWF_NOAPPEND = 0x20


def test_append_does_not_let_an_edit_of_a_replaced_version_through(directory):
    directory.write_remote("file", b"count=1\n")
    with open(directory / "file", "r+b", buffering=0) as editor:
        assert editor.read() == b"count=1\n"
        with open(directory / "file", "ab") as appender:
            directory.write_remote("file", b"count=3\n")
            appender.write(b"row\n")
        with expect_errno(errno.ESTALE):
            os.pwrite(editor.fileno(), b"count=2\n", 0)
    assert directory.read_remote("file") == b"count=3\nrow\n"


def test_edit_at_the_old_offset_of_a_moved_append_fails(directory, second_directory):
    directory.write_remote("log", b"")
    with (
        open(directory / "log", "ab", buffering=0) as appender,
        open(directory / "log", "r+b", buffering=0) as editor,
    ):
        appender.write(b"mine")
        assert editor.read() == b"mine"
        with open(second_directory / "log", "ab") as other_appender:
            other_appender.write(b"other")
        os.fsync(appender.fileno())
        with expect_errno(errno.ESTALE):
            os.pwrite(editor.fileno(), b"MINE", 0)
    assert directory.read_remote("log") == b"othermine"


def test_open_succeeds_during_replacements_without_retention(cluster, mount, second_mount, prefix):
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "retention", prefix, "0s")
    # A lookup opens a file of one chunk by itself.
    volume = second_mount / prefix
    (volume / "source").write_bytes(bytes(5 * MIB))
    replace_file = partial(replace_with_copy, volume / "source", volume / "file")
    replace_file()
    with ExitStack() as stack:
        for _ in range(4):
            stack.enter_context(repeat_in_thread(replace_file))
        for _ in range(60):
            os.close(os.open(mount / prefix / "file", os.O_RDONLY))


def test_file_that_is_opened_during_its_local_replacement_stays_readable(cluster, mount, prefix):
    cluster.run("volume", "create", prefix)
    cluster.run("volume", "retention", prefix, "0s")
    temporary_path, path = mount / prefix / "temporary", mount / prefix / "file"
    path.write_bytes(b"content")
    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        readers = []
        for index in range(60):
            temporary_path.write_bytes(b"content")
            replacement = pool.submit(temporary_path.rename, path)
            time.sleep(index * 0.0001)
            readers.append(stack.enter_context(open(path, "rb")))
            replacement.result()
        time.sleep(LEASE_BOUND_S)
        assert {reader.read() for reader in readers} == {b"content"}


def test_reader_of_an_uncommitted_file_sees_the_appends_of_another_mount(
    directory, second_directory
):
    with open(directory / "log", "ab"), open(directory / "log", "rb", buffering=0) as reader:
        with open(second_directory / "log", "ab") as appender:
            appender.write(b"line")
        wait_until(lambda: reader.read() == b"line", "the appended line", 3 * LEASE_BOUND_S)


@pytest.mark.parametrize("mode", ["ab", "r+b", "wb"])
def test_version_is_newer_than_what_was_built_before_its_commit(directory, second_directory, mode):
    directory.write_remote("input", b"1")
    with open(directory / "input", mode, buffering=0) as file:
        file.write(b"2")
        time.sleep(0.1)
        (second_directory / "output").write_bytes((second_directory / "input").read_bytes())
    input_time, output_time = (
        (second_directory / name).stat().st_mtime_ns for name in ("input", "output")
    )
    assert input_time > output_time


def test_delayed_commit_keeps_the_time_that_a_program_has_set(directory):
    with open(directory / "file", "wb", buffering=0) as file:
        file.write(b"content")
        os.utime(file.fileno(), ns=(0, 123))
        time.sleep(0.1)
    assert (directory / "file").stat().st_mtime_ns == 123


def test_access_requires_an_execute_bit_for_a_file(directory):
    (directory / "file").touch(0o644)
    assert os.access(directory / "file", os.R_OK | os.W_OK)
    assert not os.access(directory / "file", os.X_OK)
    (directory / "file").chmod(0o744)
    assert os.access(directory / "file", os.X_OK)
    assert os.access(directory.path, os.X_OK | os.W_OK)


def test_lookup_after_an_outage_does_not_repeat_its_error(tmp_path):
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--timeout", "4s"),
        ThreadPoolExecutor(1) as pool,
    ):
        cluster.run("put", "-", "/data/file")
        volume = os.open(tmp_path / "mount/data", os.O_RDONLY)
        os.stat("file", dir_fd=volume)
        with pause_processes(cluster.list_peer_process_ids()), expect_errno(errno.EIO):
            time.sleep(DIRECTORY_LEASE_S)
            os.stat("file", dir_fd=volume)
        wait_until(
            lambda: pool.submit(os.access, "file", os.F_OK, dir_fd=volume).result(), "the index"
        )
        os.stat("file", dir_fd=volume)
        os.close(volume)


def test_appends_continue_after_a_writer_was_killed_in_its_call(tmp_path):
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path) as daemon,
    ):
        cluster.run("put", "-", "/data/log")
        descriptor = os.open(tmp_path / "mount/data/log", os.O_WRONLY | os.O_APPEND | os.O_DSYNC)
        with pause_processes(cluster.list_peer_process_ids()):
            writer = subprocess.Popen(["echo", "killed"], stdout=descriptor)
            # `stat` would give the kernel the new length, so the spool file shows the arrival.
            wait_until(lambda: list_spool_paths(daemon, tmp_path), "the write")
            writer.kill()
            wait_until(lambda: not os.path.exists(f"/proc/{writer.pid}/exe"), "the end of its call")
        writer.wait()
        os.write(descriptor, b"later\n")
        os.close(descriptor)
        assert cluster.run("cat", "/data/log").stdout == b"killed\nlater\n"


def test_write_that_must_not_append_is_refused(directory):
    with open(directory / "file", "ab", buffering=0) as file:
        file.write(b"0123")
        with expect_errno(errno.EOPNOTSUPP):
            os.pwritev(file.fileno(), [b"AB"], 0, RWF_NOAPPEND)
    assert directory.read_remote("file") == b"0123"


@pytest.mark.parametrize(
    ("open_flag", "call_flag"),
    [
        (os.O_DSYNC, 0),
        (os.O_DSYNC | os.O_DIRECT, 0),
        pytest.param(
            0,
            os.RWF_DSYNC,
            marks=pytest.mark.xfail(strict=True, reason="a direct request has at most 256 buffers"),
        ),
    ],
    ids=["O_DSYNC", "O_DIRECT", "RWF_DSYNC"],
)
def test_synchronous_append_of_many_buffers_is_one_version(
    directory, second_directory, open_flag, call_flag
):
    directory.write_remote("log", b"a")
    with open(os.open(directory / "log", os.O_WRONLY | os.O_APPEND | open_flag), "wb") as file:
        os.pwritev(file.fileno(), [b"a" * 20] * 300, -1, call_flag)
        assert (second_directory / "log").stat().st_size == 6001
    assert directory.list_version_sizes("log") == [6001, 1]


def test_write_that_must_not_append_is_not_appended_after_a_truncation(directory):
    with open(directory / "file", "ab", buffering=0) as file:
        file.truncate(4)
        for offset in 0, 9:
            with expect_errno(errno.EOPNOTSUPP):
                os.pwritev(file.fileno(), [b"AB"], offset, RWF_NOAPPEND)
    assert len(directory.read_remote("file")) == 4
