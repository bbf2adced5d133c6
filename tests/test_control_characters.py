"""The control characters of a name reach neither a terminal nor a log."""

import os
import subprocess

import pytest

from local_cluster import BINARY, TIMEOUT_S

NAME = "name\x1b]0;title\x07"


def run_on_terminal(cluster, *arguments):
    controller, terminal = os.openpty()
    with open(controller, "rb", buffering=0) as output, open(terminal, "wb") as file:
        argv = [BINARY, *arguments]
        subprocess.run(argv, env=cluster.environment, stdout=file, check=True, timeout=TIMEOUT_S)
        return output.read(4096)


def test_manifest_is_escaped_only_on_a_terminal(cluster, prefix):
    cluster.run("put", "-", f"/data/{prefix}/{NAME}", input=b"content")
    arguments = ("checksum", "-r", f"/data/{prefix}")
    assert NAME.encode() in cluster.run(*arguments).stdout
    assert rb"name\u{1b}]0;title\u{7}" in run_on_terminal(cluster, *arguments)


def test_name_of_a_volume_is_escaped_on_a_terminal(cluster):
    for command in ("create", "delete"):
        assert rb"name\u{1b}]0;title\u{7}" in run_on_terminal(cluster, "volume", command, NAME)


def test_log_escapes_the_path_of_a_recovery_file(cluster, prefix, tmp_path, capfd):
    path = f"data/{prefix}/{NAME}"
    cluster.run("put", "-", f"/{path}", input=b"first")
    with cluster.start_mount(tmp_path / "mount", "--cache-dir", tmp_path):
        descriptor = os.open(tmp_path / "mount" / path, os.O_WRONLY)
        os.write(descriptor, b"edit")
        cluster.run("put", "-", f"/{path}", input=b"second")
        with pytest.raises(OSError):
            os.close(descriptor)
    log = capfd.readouterr().err
    assert "recovery_path" in log and "\x1b]" not in log
