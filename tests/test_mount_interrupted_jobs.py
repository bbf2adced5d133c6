"""The partial output of a job does not replace a saved file, and its loss is reported."""

import fcntl
import os
import signal
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

from local_cluster import TIMEOUT_S, wait_until
from mount_helpers import MIB
from test_mount_commit_queue import cluster, host, kill_daemon  # noqa: F401
from test_mount_failed_drafts import sync_path

# ruff: noqa: F811

# It changes its output, and then repeats a step until the mount refuses that.
JOB_SOURCE = """
import mmap, os, sys, time
output = os.open("output", os.O_RDWR)
if sys.argv[1] == "store":
    mapping = mmap.mmap(output, 0)
    mapping[:3] = b"new"
    run_step = lambda: mapping.__setitem__(3, 1)
else:
    os.write(output, b"new")
    log = os.open("log", os.O_WRONLY | os.O_CREAT)
    run_step = lambda: os.write(log, b"step")
print("started", flush=True)
while True:
    run_step()
    time.sleep(0.001)
"""


@pytest.mark.parametrize("step", ["store", "write to a log"])
def test_job_that_a_stopping_mount_ends_leaves_a_recovery_file(host, step):
    host.directory.write_remote("output", bytes(MIB))
    argv = [sys.executable, "-c", JOB_SOURCE, step]
    with (
        host.mount(timeout_s=30) as daemon,
        subprocess.Popen(argv, cwd=host.directory.path, stdout=subprocess.PIPE) as job,
    ):
        assert job.stdout.readline() == b"started\n"
        daemon.terminate()
        daemon.wait(TIMEOUT_S)
        assert job.wait(TIMEOUT_S) != 0
    assert host.directory.read_remote("output")[:3] == bytes(3)
    [unsaved] = [it for it in host.list_unsaved() if it["path"].endswith("/output")]
    assert Path(unsaved["local_path"]).read_bytes()[:3] == b"new"


def test_forced_store_of_an_edit_without_a_checkpoint_keeps_the_rest_of_the_file(host):
    host.directory.write_remote("file", b"0123456789")
    with host.mount(timeout_s=30) as daemon:
        descriptor = os.open(host.directory / "file", os.O_WRONLY)
        os.pwrite(descriptor, b"new", 4)
        kill_daemon(daemon, descriptor)
    [unsaved] = host.list_unsaved()
    Path(unsaved["local_path"] + ".ranges").write_text("4 3\n")
    host.run_recovery("store", "--force", unsaved["name"], unsaved["path"])
    assert host.directory.read_remote("file") == b"0123new789"


def test_output_keeps_its_saved_version_after_fcntl_has_set_the_append_flag(host):
    host.directory.write_remote("log", b"old")
    with host.mount(timeout_s=30):
        descriptor = os.open(host.directory / "log", os.O_WRONLY | os.O_TRUNC)
        try:
            # `make` does this with its standard output.
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
            subprocess.run(["true"], stdout=descriptor, check=True)
            assert host.directory.read_remote("log") == b"old"
        finally:
            os.close(descriptor)
        assert host.directory.read_remote("log") == b""


def cause_unreported_conflict(host):
    host.directory.write_remote("result", b"old")
    argv = ["sh", "-c", "{ echo new; read line; } 1<> result"]
    with subprocess.Popen(argv, cwd=host.directory.path, stdin=subprocess.PIPE) as shell:
        wait_until(lambda: (host.directory / "result").stat().st_size == 4, "the write")
        host.directory.write_remote("result", b"remote")
        shell.communicate(b"\n")


@pytest.mark.parametrize("options", [[], ["--data"]])
def test_sync_command_fails_once_after_another_program_has_synced_the_root(host, options):
    root = host.root / "mount"
    with host.mount(timeout_s=30):
        cause_unreported_conflict(host)
        assert [sync_path(root), sync_path(root)] == ["ESTALE", None]
        results = [subprocess.run(["sync", *options, root], check=False) for _ in range(2)]
        assert [result.returncode for result in results] == [1, 0]


def test_sync_of_the_mount_point_fails_after_another_session_has_synced_the_root(host):
    root = host.root / "mount"
    with host.mount(timeout_s=30):
        cause_unreported_conflict(host)
        # SQLite makes this call for a database in the root, and ignores its error.
        subprocess.run(["sync", "--data", root], start_new_session=True, check=False)
        assert sync_path(root) == "ESTALE"


@pytest.mark.parametrize("end", ["crash", "crash and listing", "stop"])
def test_marker_of_a_shell_fails_if_the_mount_was_restarted_during_its_job(host, end):
    # Unlike bash, dash opens the output itself, before it starts the job.
    script = '"$1" -c "$2" > "$0/output" && mkdir "$0/done"'
    job = "import os; os.write(1, b'new'); os.write(2, b'\\n'); os.read(0, 1)"
    argv, pipe = ["dash", "-c", script, host.directory.path, sys.executable, job], subprocess.PIPE
    with ExitStack() as stack:
        with host.mount(timeout_s=30) as daemon:
            shell = subprocess.Popen(argv, stdin=pipe, stderr=pipe, start_new_session=True)
            assert stack.enter_context(shell).stderr.readline() == b"\n"
            daemon.send_signal(signal.SIGTERM if end == "stop" else signal.SIGKILL)
            daemon.wait(TIMEOUT_S)
        if end == "crash and listing":
            assert len(host.list_unsaved()) == 1
        with host.mount(timeout_s=30):
            shell.communicate(b"\n")
            assert not host.directory.has_remote("done")
            assert sync_path(host.root / "mount") == "EIO"
    assert not host.directory.has_remote("output")
    # Only one mount reports it, and the recovery file keeps its origin.
    with host.mount(timeout_s=30):
        assert sync_path(host.root / "mount") is None
    [unsaved] = host.list_unsaved()
    assert unsaved["path"].endswith("/output")
