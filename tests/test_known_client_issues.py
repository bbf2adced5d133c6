"""Expected failures of the tree commands, the S3 endpoint and the mount."""

import json
import mmap
import os
import signal
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from local_cluster import (
    ACCESS_KEY,
    BINARY,
    FAKETIME_VARIABLES,
    SECRET_KEY,
    TIMEOUT_S,
    pause_processes,
    read_ready_record,
    start_cluster,
    wait_until,
)
from mount_helpers import MIB
from s3_helpers import BUCKET, sign_headers
from test_known_issues import check_equal

PAGE_LENGTH = 1000
# `http.client` of CPython 3.13.16 fails at this many interim responses.
INTERIM_RESPONSE_LIMIT = 100


def write_files(root: Path, content_by_path: dict[str, bytes]) -> None:
    for relative_path, content in content_by_path.items():
        path = root / relative_path
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
        os.utime(path, (1000, 1000))


def has_entry(cluster, path: str) -> bool:
    exit_code = cluster.run("stat", path, check=False).returncode
    assert exit_code in (0, 3)
    return exit_code == 0


def test_sync_keeps_the_copy_of_a_tree_that_is_renamed_onto_a_link(tmp_path):
    source = tmp_path / "source"
    write_files(source, {"notes": b"", "run.tmp/result": bytes(MIB)})
    (source / "run").symlink_to("run.tmp")
    with start_cluster(tmp_path / "cluster", peer_count=3) as cluster:
        cluster.run("sync", source, "heronfs:/data/tree")
        (source / "run").unlink()
        (source / "run.tmp").rename(source / "run")
        cluster.run("volume", "quota", "data", "1536KiB")
        result = cluster.run("sync", source, "heronfs:/data/tree", "--delete", check=False)
        assert result.returncode == 6, result.stderr
        check_equal(has_entry(cluster, "/data/tree/run.tmp/result"), True)


def test_sync_keeps_the_copy_of_a_renamed_file_that_it_defers(cluster, prefix, tmp_path):
    write_files(tmp_path, {"notes": b"", "old/log": b"content"})
    cluster.run("sync", tmp_path, f"heronfs:/data/{prefix}")
    (tmp_path / "old").rename(tmp_path / "new")
    with open(tmp_path / "new/log", "ab"):
        cluster.run("sync", tmp_path, f"heronfs:/data/{prefix}", "--delete", "--min-age", "1m")
    paths = [f"/data/{prefix}/{name}/log" for name in ("old", "new")]
    check_equal(any(has_entry(cluster, path) for path in paths), True)


def test_copy_into_a_parent_keeps_the_content_of_its_source(cluster, prefix, tmp_path):
    fillers = {f"run/run/z{index}": b"" for index in range(2 * PAGE_LENGTH)}
    write_files(tmp_path, {"run/run/scan": b"inner", "run/scan": b"outer", **fillers})
    root = f"/data/{prefix}"
    cluster.run("put", "-r", tmp_path, root)
    cluster.run("cp", "-r", f"{root}/run", root, check=False)
    paths = [f"{root}/scan", f"{root}/run/scan"]
    check_equal(b"outer" in [cluster.run("cat", path, check=False).stdout for path in paths], True)


def stop_at_entry(cluster, process: subprocess.Popen, path: str) -> None:
    """Run `process` in short intervals, and leave it stopped once `path` exists."""

    def run_interval() -> bool:
        process.send_signal(signal.SIGCONT)
        time.sleep(0.01)
        process.send_signal(signal.SIGSTOP)
        return has_entry(cluster, path)

    wait_until(run_interval, path, TIMEOUT_S)


def test_copy_has_a_directory_that_is_moved_within_its_source(cluster, prefix, tmp_path):
    fillers = {f"movies/{index:04}": b"" for index in range(2 * PAGE_LENGTH)}
    write_files(tmp_path, {"done/first": b"", "staging/run/result": b"content", **fillers})
    source = f"/data/{prefix}/source"
    cluster.run("put", "-r", tmp_path, source)
    for attempt in range(10):
        copy = f"/data/{prefix}/copy-{attempt}"
        with cluster.start("cp", "-r", source, copy) as process:
            try:
                stop_at_entry(cluster, process, f"{copy}/done/first")
                if has_entry(cluster, f"{copy}/movies/{PAGE_LENGTH:04}"):
                    # It may have requested the last page already.
                    continue
                cluster.run("mv", f"{source}/staging/run", f"{source}/done/run")
            finally:
                process.send_signal(signal.SIGCONT)
            exit_code = process.wait(TIMEOUT_S)
        paths = [f"{copy}/{name}/run/result" for name in ("done", "staging")]
        check_equal(exit_code != 0 or any(has_entry(cluster, path) for path in paths), True)
        return
    raise AssertionError("no copy was stopped before its last page")


@pytest.mark.parametrize("command", ["checksum", "check"])
def test_directory_that_is_moved_behind_a_listing_fails_the_command(
    cluster, prefix, tmp_path, command
):
    # Their names fill the pipe long before the listing reaches the last directory.
    fillers = {f"movies/{index:0100}": b"" for index in range(8 * PAGE_LENGTH)}
    write_files(tmp_path / "source", {"done/first": b"", "staging/run/result": b"a", **fillers})
    source = f"/data/{prefix}/source"
    cluster.run("put", "-r", tmp_path / "source", source)
    (tmp_path / "empty").mkdir()
    arguments = {"checksum": ["-r", source], "check": [f"heronfs:{source}", tmp_path / "empty"]}
    argv = [BINARY, command, *arguments[command]]
    with subprocess.Popen(
        argv, env=cluster.environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    ) as process:
        output = process.stdout.readline()
        cluster.run("mv", f"{source}/staging/run", f"{source}/done/run")
        output += process.stdout.read()
    assert b"was moved" in output or b"staging/run/result" in output


def test_put_of_a_command_keeps_a_mode_that_is_set_while_it_runs(cluster, directory):
    directory.write_remote("file", b"old")
    script = 'chmod 600 "$0" && echo secret'
    cluster.run(
        "put", f"{directory.remote_path}/file", "--", "sh", "-c", script, directory / "file"
    )
    check_equal(oct((directory / "file").stat().st_mode & 0o777), oct(0o600))


def count_interim_responses(connection: socket.socket, duration_s: float) -> int:
    """Receive for `duration_s`, or until `INTERIM_RESPONSE_LIMIT` responses have arrived."""
    received, deadline = b"", time.monotonic() + duration_s
    connection.settimeout(1)
    while time.monotonic() < deadline and received.count(b" 100 ") < INTERIM_RESPONSE_LIMIT:
        with suppress(TimeoutError):
            received += connection.recv(4096)
        assert received.count(b"HTTP/") <= received.count(b" 100 ") + 1, received
    return received.count(b" 100 ")


def test_long_upload_gets_fewer_interim_responses_than_python_accepts(tmp_path):
    clock_path = tmp_path / "clock"
    clock_path.write_text("+0")
    variables = FAKETIME_VARIABLES | {
        "FAKETIME_DONT_FAKE_MONOTONIC": "0",
        "FAKETIME_TIMESTAMP_FILE": str(clock_path),
        "HERONFS_S3_ACCESS_KEY": ACCESS_KEY,
        "HERONFS_S3_SECRET_KEY": SECRET_KEY,
    }
    arguments = ("s3", "--json", "--listen", "127.0.0.1:0", "--timeout", "24h")
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start(*arguments, **variables) as process,
    ):
        url = urlsplit(f"{read_ready_record(process)['url']}/{BUCKET}/object")
        headers = sign_headers("PUT", url.geturl(), {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"})
        headers |= {"Host": url.netloc, "User-Agent": "Botocore/1", "Content-Length": "1"}
        lines = [f"PUT {url.path} HTTP/1.1", *map(": ".join, headers.items()), "", "x"]
        with (
            pause_processes(cluster.list_peer_process_ids()),
            socket.create_connection((url.hostname, url.port), TIMEOUT_S) as connection,
        ):
            connection.sendall("\r\n".join(lines).encode())
            assert connection.recv(100, socket.MSG_PEEK).startswith(b"HTTP/1.1 100 ")
            # The signature is verified by now, so the endpoint's clock may run 200 times as fast.
            (tmp_path / "fast-clock").write_text("+0 x200")
            (tmp_path / "fast-clock").replace(clock_path)
            response_count = count_interim_responses(connection, duration_s=40)
    check_equal(response_count < INTERIM_RESPONSE_LIMIT, True)


def test_mount_with_its_cache_directory_below_the_mount_point_ends(cluster, tmp_path):
    """It may refuse the directory or use it, but must then exit by itself or at SIGTERM."""
    argv = [BINARY, "mount", tmp_path, "--cache-dir", tmp_path / "cache"]

    def is_mounted() -> bool:
        # A `stat` of the mount point would block.
        return f" {tmp_path} " in Path("/proc/self/mounts").read_text()

    with subprocess.Popen(argv, env=cluster.environment) as daemon:
        try:
            wait_until(lambda: daemon.poll() is not None or is_mounted(), "the mount")
            daemon.terminate()
            daemon.wait(10)
        except subprocess.TimeoutExpired:
            pytest.fail("the daemon is running 10 s after SIGTERM")
        finally:
            daemon.kill()
            daemon.wait()
            if is_mounted():
                subprocess.run(["fusermount3", "-uz", tmp_path], check=True, timeout=TIMEOUT_S)


def test_modification_time_outlasts_earlier_stores_into_a_mapping(directory):
    with open(directory / "file", "w+b") as file:
        file.truncate(mmap.PAGESIZE)
        with mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] = 1
            os.utime(file.fileno(), (1000, 1000))
    check_equal((directory / "file").stat().st_mtime, 1000)


def test_parallel_writers_share_a_small_spool(cluster, prefix, tmp_path):
    cluster.run("mkdir", f"/data/{prefix}")
    mount_point = tmp_path / "mount"
    with cluster.start_mount(mount_point, "--spool-limit", "2MiB", "--cache-dir", tmp_path):
        # Each writer waits for its input, so that all start together.
        script = 'read line; exec dd if=/dev/zero of="$0" bs=1M count=4 status=none'
        for round_index in range(5):
            paths = [mount_point / f"data/{prefix}/{round_index}-{index}" for index in range(12)]
            writers = [
                subprocess.Popen(["sh", "-c", script, path], stdin=subprocess.PIPE)
                for path in paths
            ]
            for writer in writers:
                writer.stdin.close()
            check_equal([writer.wait(TIMEOUT_S) for writer in writers], [0] * len(writers))


def test_discarded_exclusive_file_frees_its_name(tmp_path):
    mount_point, options = tmp_path / "mount", ("--cache-dir", tmp_path)
    with (
        start_cluster(tmp_path / "cluster", peer_count=3) as cluster,
        cluster.start_mount(mount_point, "--timeout", "5s", *options),
    ):
        path = mount_point / "data/file"
        descriptor = os.open(path, os.O_CREAT | os.O_EXCL | os.O_WRONLY)
        os.write(descriptor, b"content")
        with pause_processes(cluster.list_peer_process_ids()):
            with pytest.raises(OSError):
                os.close(descriptor)
            record = json.loads(cluster.run("recovery", "list", "--json", *options).stdout)
            cluster.run("recovery", "discard", record["name"], *options)
        cluster.run("mkdir", "/data/probe")
        # A reservation that is not released expires after 60 s.
        deadline = time.monotonic() + 10
        while time.monotonic() < deadline:
            with suppress(OSError):
                path.touch(exist_ok=False)
                return
            time.sleep(0.2)
        pytest.fail(f"{path} cannot be created with O_EXCL")
