"""Directories that the kernel still has in their old parent after another client has moved them."""

import os
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from local_cluster import BINARY, pause_processes, wait_until
from lock_helpers import LockProcess
from mount_helpers import LEASE_BOUND_S, find_watchdog


def test_parent_and_working_directory_follow_the_move_of_another_client(
    directory, second_directory
):
    for name in "old/entered", "old/opened", "old/outer/inner", "new", "renamed":
        (directory / name).mkdir(parents=True)
    new_parent = (directory / "new").stat().st_ino
    with LockProcess() as entered, LockProcess() as inner, LockProcess() as renamed:
        entered.run_call("chdir", str(directory / "old/entered"))
        inner.run_call("chdir", str(directory / "old/outer/inner"))
        renamed.run_call("chdir", str(directory / "renamed"))
        descriptor = os.open(directory / "old/opened", os.O_PATH)
        for name in "entered", "opened", "outer":
            (second_directory / "old" / name).rename(second_directory / "new" / name)
        (second_directory / "renamed").rename(second_directory / "renamed-again")
        # The kernel now drops that name.
        assert not (directory / "renamed").exists()

        def has_followed() -> bool:
            paths = [process.run_call("getcwd") for process in (entered, inner, renamed)]
            names = "new/entered", "new/outer/inner", "renamed-again"
            return os.stat("..", dir_fd=descriptor).st_ino == new_parent and paths == [
                str(directory / name) for name in names
            ]

        wait_until(has_followed, "the new paths", LEASE_BOUND_S)
        os.close(descriptor)


def test_parent_of_an_inherited_path_descriptor_follows_a_move(directory, second_directory):
    for name in "old/moved", "new":
        (second_directory / name).mkdir(parents=True)
    new_parent = (directory / "new").stat().st_ino
    with ThreadPoolExecutor(1) as pool:
        descriptor = pool.submit(os.open, directory / "old/moved", os.O_PATH).result()
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[descriptor]) as child:
        os.close(descriptor)
        (second_directory / "old/moved").rename(second_directory / "new/moved")
        parent = f"/proc/{child.pid}/fd/{descriptor}/.."
        wait_until(lambda: os.stat(parent).st_ino == new_parent, "the new parent", LEASE_BOUND_S)


def test_moved_directory_can_be_renamed_repeatedly_by_bare_names(directory, second_directory):
    for name in "first/moved", "second", "third":
        (directory / name).mkdir(parents=True)
    with LockProcess() as user, ExitStack() as stack:
        user.run_call("chdir", str(directory / "first/moved"))
        source, destination = (os.open(directory / it, os.O_RDONLY) for it in ("second", "third"))
        stack.callback(lambda: list(map(os.close, (source, destination))))
        (second_directory / "first/moved").rename(second_directory / "second/moved")
        for _ in range(4):
            os.rename("moved", "moved", src_dir_fd=source, dst_dir_fd=destination)
            source, destination = destination, source
    assert os.listdir(second_directory / "second") == ["moved"]


def test_moved_directory_can_be_renamed_just_after_a_lookup_by_another_thread(
    cluster, directory, prefix, tmp_path
):
    for name in "first/moved", "second", "third":
        (directory / name).mkdir(parents=True)
    (directory / "third/file").touch()
    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        daemon = stack.enter_context(cluster.start_mount(tmp_path))
        descriptors = {}
        for name in "first/moved", "second", "third":
            descriptors[name] = os.open(tmp_path / "data" / prefix / name, os.O_PATH)
            stack.callback(os.close, descriptors[name])
        _, second, third = descriptors.values()
        # Beside other renames, the watchdog's lookups fail in the same way.
        stack.enter_context(pause_processes([find_watchdog(daemon)]))
        (directory / "first/moved").rename(directory / "second/moved")
        lookup = pool.submit(os.rename, "file", "moved", src_dir_fd=third, dst_dir_fd=second)
        assert isinstance(lookup.exception(), IsADirectoryError)
        os.rename("moved", "moved", src_dir_fd=second, dst_dir_fd=third)
    assert sorted(os.listdir(directory / "third")) == ["file", "moved"]


@pytest.mark.parametrize("is_in_use", [False, True])
@pytest.mark.parametrize("is_relative", [False, True])
def test_directory_that_another_client_has_moved_can_be_renamed(
    directory, second_directory, is_in_use, is_relative
):
    for name in "first", "second", "third":
        (directory / name).mkdir()
    used_descriptors = []
    with ExitStack() as stack:

        def open_directory(name: str) -> int:
            descriptor = os.open(directory / name, os.O_RDONLY)
            stack.callback(os.close, descriptor)
            return descriptor

        # A poll, which also moves the directory, can precede one of the renames.
        for name in "abcde":
            (directory / "first" / name).mkdir()
            if is_in_use:
                used_descriptors.append(open_directory(f"first/{name}"))
            (second_directory / "first" / name).rename(second_directory / "second" / name)
            if is_relative:
                source, destination = open_directory("second"), open_directory("third")
                os.rename(name, name, src_dir_fd=source, dst_dir_fd=destination)
            else:
                os.rename(directory / "second" / name, directory / "third" / name)
        parent = (directory / "third").stat().st_ino
        wait_until(
            lambda: all(os.stat("..", dir_fd=it).st_ino == parent for it in used_descriptors),
            "the new parent",
            LEASE_BOUND_S,
        )
    assert sorted(os.listdir(second_directory / "third")) == list("abcde")


@pytest.mark.parametrize(
    ("mount_name", "call"),
    [
        ("mount", "open"),
        ("mount", "rename below"),
        ("mount", "rename"),
        ("isolated_mount", "open"),
    ],
)
def test_directory_that_another_client_has_swapped_into_place_is_usable(
    second_directory, prefix, request, mount_name, call
):
    path = request.getfixturevalue(mount_name) / "data" / prefix
    for name in "current", "archive":
        (second_directory / name).mkdir()
    root, thread_count = os.open(path, os.O_PATH), 1 if call == "rename" else 8

    def use_directory(index: int) -> None:
        name = f"current/inner/{index}"
        if call == "open":
            os.close(os.open(name, os.O_RDONLY, dir_fd=root))
        elif call == "rename below":
            os.rename(name, f"{name}-new", src_dir_fd=root, dst_dir_fd=root)
        else:
            os.rename("current", f"archive/{round_index}", src_dir_fd=root, dst_dir_fd=root)
            os.mkdir("current", dir_fd=root)

    with ThreadPoolExecutor(thread_count) as pool, ExitStack() as stack:
        stack.callback(os.close, root)
        for round_index in range(5):
            staging = f"staging/{round_index}"
            (second_directory / staging / "inner").mkdir(parents=True)
            for index in range(thread_count):
                (second_directory / staging / f"inner/{index}").touch()
            for name in "current", f"{staging}/inner":
                (path / name).stat()
            (second_directory / "current").rename(second_directory / f"old-{round_index}")
            (second_directory / staging).rename(second_directory / "current")
            list(pool.map(use_directory, range(thread_count)))


@pytest.fixture(scope="module")
def followed_moves(cluster, mount, second_mount, tmp_path_factory):
    """For each `O_PATH` descriptor that `/proc` hides, whether its `..` follows a move in time."""
    if os.geteuid() != 0:
        pytest.skip("a PID namespace needs root")
    mount_point, root = tmp_path_factory.mktemp("hidden"), "data/hidden-descriptors"
    argv = ["unshare", "--pid", "--kill-child", "--mount-proc", BINARY, "mount", mount_point]
    for name in "old/process", "old/socket", "new":
        (second_mount / root / name).mkdir(parents=True)
    with ExitStack() as stack:
        container = stack.enter_context(subprocess.Popen(argv, env=cluster.environment))
        stack.callback(container.kill)
        hidden_root = Path(f"/proc/{container.pid}/root{mount_point}") / root
        wait_until(hidden_root.exists, "the mount")
        descriptors = {"process": os.open(hidden_root / "old/process", os.O_PATH)}
        stack.callback(lambda: list(map(os.close, descriptors.values())))
        sender, receiver = map(stack.enter_context, socket.socketpair())
        sent_descriptor = os.open(mount / root / "old/socket", os.O_PATH)
        socket.send_fds(sender, [b"."], [sent_descriptor])
        os.close(sent_descriptor)
        for name in "process", "socket":
            (second_mount / root / "old" / name).rename(second_mount / root / "new" / name)
        time.sleep(LEASE_BOUND_S)
        [descriptors["socket"]] = socket.recv_fds(receiver, 1, 1)[1]
        parent = (second_mount / root / "new").stat().st_ino
        return {name: os.stat("..", dir_fd=it).st_ino == parent for name, it in descriptors.items()}


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="`O_PATH` causes no request")
@pytest.mark.parametrize("location", ["process", "socket"])
def test_parent_of_a_hidden_path_descriptor_follows_a_move(followed_moves, location):
    if not followed_moves[location]:
        pytest.fail("`..` is the old parent")


def test_directory_that_returns_to_a_name_that_it_once_took_can_be_renamed(
    cluster, second_directory, prefix, tmp_path
):
    for name in "live/current", "staging/new", "done":
        (second_directory / name).mkdir(parents=True)
    path = tmp_path / "data" / prefix
    with cluster.start_mount(tmp_path) as daemon, ExitStack() as stack:
        live, done = (os.open(path / name, os.O_PATH) for name in ("live", "done"))
        stack.callback(lambda: list(map(os.close, (live, done))))
        for name in "live/current", "staging/new":
            (path / name).stat()
        for source, destination in ("staging/new", "live/current"), ("live/current", "staging/new"):
            (second_directory / source).rename(second_directory / destination)
            (path / destination).stat()
        assert not (path / "live/current").exists()
        # A lookup by the watchdog would move the entry first.
        stack.enter_context(pause_processes([find_watchdog(daemon)]))
        (second_directory / "staging/new").rename(second_directory / "live/current")
        os.rename("current", "current", src_dir_fd=live, dst_dir_fd=done)


def test_moved_directory_that_was_just_renamed_can_be_listed(directory, second_directory):
    (directory / "live").mkdir()
    with ExitStack() as stack:
        live, top = (os.open(directory / name, os.O_PATH) for name in ("live", "."))
        stack.callback(lambda: list(map(os.close, (live, top))))
        # A poll of the daemon can move the entry first, so one attempt is not enough.
        for name in map(str, range(10)):
            (second_directory / "staging" / name).mkdir(parents=True)
            os.listdir(directory / "staging" / name)
            (second_directory / "staging" / name).rename(second_directory / "live" / name)
            os.rename(name, name, src_dir_fd=live, dst_dir_fd=top)
            assert os.listdir(directory / name) == []
