"""Fails each local system call of the tree commands in turn."""

import itertools
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from local_cluster import BINARY, TIMEOUT_S, pause_processes, start_cluster
from test_sync import read_tree, write_tree

SOURCE = {"a/new": b"new", "a/same": b"same", "changed": b"longer", "empty": None, "link": "a"}
OLD_COPY = {"a/same": b"same", "changed": b"old", "extra/file": b"extra"}
BATCH_LENGTH = 4


@pytest.fixture(scope="module")
def injector(tmp_path_factory):
    program = tmp_path_factory.mktemp("injector") / "fail_system_call"
    source = Path(__file__).with_name("fail_system_call.c")
    subprocess.run(["cc", "-pthread", "-o", program, source], check=True)
    return program


@pytest.mark.parametrize(
    "command",
    [
        "put -r {local} {remote}",
        "get -r {remote} {local}",
        "sync --delete {local} heronfs:{remote}",
        "sync --delete --min-age=1h {local} heronfs:{remote}",
        "sync --delete heronfs:{remote} {local}",
    ],
)
def test_failed_system_call_gives_an_error_or_an_equal_tree(
    cluster, prefix, tmp_path, injector, command
):
    is_upload = command.index("{local}") < command.index("{remote}")
    write_tree(tmp_path / "source", SOURCE)
    write_tree(tmp_path / "old", OLD_COPY)
    source, old_copy = read_tree(tmp_path / "source"), read_tree(tmp_path / "old")
    expected = source if "--delete" in command else old_copy | source
    template = f"/data/{prefix}/template"
    cluster.run("put", "-r", tmp_path / ("old" if is_upload else "source"), template)

    def run_with_failure(index):
        """Return whether the command has made that many calls."""
        local, remote = tmp_path / f"{index}.local", template
        write_tree(local, SOURCE if is_upload else OLD_COPY)
        if is_upload:
            os.utime(local / "link", (0, 0), follow_symlinks=False)
            cluster.run("cp", "-r", template, remote := f"/data/{prefix}/{index}")
        argv = [injector, local, str(index), BINARY]
        argv += command.format(local=local, remote=remote).split()
        result = subprocess.run(
            argv, env=cluster.environment, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        if is_upload:
            cluster.run("get", "-r", remote, local := tmp_path / f"{index}.copy")
        actual, is_injected = read_tree(local), "injected EIO" in result.stderr
        assert result.returncode in range(8 if is_injected else 1), result.stderr
        assert result.returncode != 0 or actual == expected, result.stderr
        for name in source.keys() & old_copy.keys():
            assert actual.get(name, "absent") in (source[name], old_copy[name]), result.stderr
        return is_injected

    with ThreadPoolExecutor(BATCH_LENGTH) as executor:
        for start in itertools.count(1, BATCH_LENGTH):
            if not any(list(executor.map(run_with_failure, range(start, start + BATCH_LENGTH)))):
                break
    assert start > 30, "hardly any call was intercepted"


def test_read_error_of_the_spool_hides_no_queued_commit(injector, tmp_path):
    spool = tmp_path / "spool"
    with start_cluster(tmp_path / "cluster", 3) as cluster, ExitStack() as stack:
        options = "--cache-dir", spool, "--timeout", "2s"
        stack.enter_context(cluster.start_mount(tmp_path / "mount", *options))
        descriptor = os.open(tmp_path / "mount/data/output", os.O_WRONLY | os.O_CREAT)
        os.write(descriptor, b"content")
        stack.enter_context(pause_processes(cluster.list_peer_process_ids()))
        with suppress(OSError):
            os.close(descriptor)
        for index in itertools.count(1):
            argv = [injector, spool, str(index), BINARY, "recovery", "list", "--cache-dir", spool]
            result = subprocess.run(argv, capture_output=True, text=True, timeout=TIMEOUT_S)
            assert result.returncode != 0 or "/data/output" in result.stdout, result.stderr
            if "injected EIO" not in result.stderr:
                break
    assert index > 10 and "queued" in result.stdout
