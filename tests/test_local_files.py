"""How `put -r` and `get` use the local file system."""

import fcntl
import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from local_cluster import ACCESS_KEY, BINARY, SECRET_KEY, TIMEOUT_S, pause_processes, wait_until
from s3_helpers import send_request
from test_s3_mapping import upload_parts

# More than `put -r` opens at once.
FILE_COUNT = 300


@contextmanager
def block_put(cluster, source: Path, remote: str) -> Iterator[dict]:
    """Run the body while `put -r` waits in its first `open` of a file. Yield the descriptors."""
    with ExitStack() as processes, ExitStack() as leases:
        files = {
            path: leases.enter_context(path.open("r+b", buffering=0)) for path in source.glob("*/*")
        }
        for file in files.values():
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        process = processes.enter_context(cluster.start("put", "-r", source, remote))
        wait_until(
            lambda: any(
                fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK for file in files.values()
            ),
            "a lease break",
        )
        yield files
        leases.close()
        assert process.wait(TIMEOUT_S) in (0, 1)


def create_files(directory: Path, content: bytes) -> None:
    directory.mkdir(parents=True)
    for index in range(FILE_COUNT):
        (directory / str(index)).write_bytes(content)


def list_files(cluster, remote: str) -> list[dict]:
    entries = map(json.loads, cluster.run("ls", "-R", "--json", remote).stdout.splitlines())
    return [entry for entry in entries if entry["type"] == "file"]


@pytest.mark.parametrize("replacement", ["file link", "directory link", "fifo"])
@pytest.mark.parametrize("is_resumed", [False, True])
def test_put_reads_nothing_that_replaces_a_file(cluster, prefix, tmp_path, replacement, is_resumed):
    """A resumed transfer blocks in its directory walk, and a new one in its uploads."""
    source, outside, remote = tmp_path / "source", tmp_path / "outside", f"/data/{prefix}"
    create_files(source / "directory", b"")
    create_files(outside, b"secret")
    if is_resumed:
        cluster.run("put", "-r", source, remote)
    with block_put(cluster, source, remote) as files:
        if replacement == "directory link":
            (source / "directory").rename(tmp_path / "moved")
            (source / "directory").symlink_to(outside)
        else:
            for path in files:
                path.unlink()
                os.mkfifo(path) if replacement == "fifo" else path.symlink_to(outside / path.name)
    assert not [entry["path"] for entry in list_files(cluster, remote) if entry["size"] > 0]


def test_failed_put_keeps_the_attributes_of_a_file_without_a_hash(s3, cluster, prefix, tmp_path):
    s3.complete_multipart_upload(**upload_parts(s3, f"{prefix}/directory/file", [b"old"]))
    expected = cluster.get_entry(f"/data/{prefix}/directory/file")
    path = tmp_path / "directory/file"
    path.parent.mkdir()
    path.write_bytes(b"new")
    with block_put(cluster, tmp_path, f"/data/{prefix}"):
        path.unlink()
        os.mkfifo(path)
    assert cluster.get_entry(f"/data/{prefix}/directory/file") == expected


def test_put_stores_the_attributes_that_a_file_has_when_it_is_read(cluster, prefix, tmp_path):
    create_files(tmp_path / "directory", b"")
    with block_put(cluster, tmp_path, f"/data/{prefix}") as files:
        for file in files.values():
            os.chmod(file.fileno(), 0o700)
            os.utime(file.fileno(), (0, 0))
    entries = list_files(cluster, f"/data/{prefix}")
    attributes = [(entry["mode"], entry["modified"]) for entry in entries]
    assert attributes == [("0700", "1970-01-01T00:00:00Z")] * FILE_COUNT


@pytest.mark.skipif(not shutil.which("strace"), reason="strace is not installed")
@pytest.mark.parametrize("is_recursive", [False, True])
def test_get_fsyncs_the_directory_after_it_names_a_file(cluster, prefix, tmp_path, is_recursive):
    remote, directory, trace = f"/data/{prefix}", tmp_path / "directory", tmp_path / "trace"
    cluster.run("put", "-", f"{remote}/directory/file", input=b"content")
    directory.mkdir()
    arguments = (
        ["-r", remote, tmp_path]
        if is_recursive
        else [f"{remote}/directory/file", directory / "file"]
    )
    strace = ["strace", "-f", "-y", "-e", "trace=/^(f(data)?sync|linkat|renameat2?)$", "-o", trace]
    argv = [*strace, BINARY, "get", *arguments]
    subprocess.run(argv, env=cluster.environment, check=True, timeout=TIMEOUT_S)
    expected = rf'fdatasync\(.*"file".* fsync\(\d+<{re.escape(str(directory))}>'
    assert re.search(expected, trace.read_text(), re.DOTALL), trace.read_text()


@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a loop device needs root")
def test_put_notices_a_change_that_keeps_the_timestamps(cluster, prefix, tmp_path):
    """An ext4 with 128-byte inodes stores whole seconds."""
    image, disk, file_bytes = tmp_path / "image", tmp_path / "disk", 128 << 20
    path = disk / "file"
    disk.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-I", "128", image, "16M"], check=True)
    subprocess.run(["mount", "-o", "loop", image, disk], check=True)

    def write_markers(marker: bytes) -> None:
        with path.open("r+b", buffering=0) as file:
            for offset in [0, file_bytes - 1]:
                os.pwrite(file.fileno(), marker, offset)

    def count_read_bytes(process_id: int) -> int:
        statistics = Path(f"/proc/{process_id}/io").read_text()
        return int(re.search(r"rchar: (\d+)", statistics)[1])

    try:
        path.touch()
        time.sleep(1.05 - time.time() % 1)
        write_markers(b"1")
        with cluster.start("put", path, f"/data/{prefix}") as process:
            wait_until(lambda: count_read_bytes(process.pid) > 1 << 20, "put reads a chunk")
            with pause_processes([process.pid]):
                assert count_read_bytes(process.pid) < file_bytes
                write_markers(b"2")
            assert process.wait(TIMEOUT_S) == 1
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)


def test_repeated_get_follows_the_permissions_of_its_root(cluster, prefix, tmp_path):
    source, backup = tmp_path / "source", tmp_path / "backup"
    (source / "inner").mkdir(parents=True)
    open_mode = source.stat().st_mode & 0o755
    for mode in open_mode, 0o700:
        source.chmod(mode)
        cluster.run("put", "-r", source, f"/data/{prefix}")
        cluster.run("get", "-r", f"/data/{prefix}", backup)
        assert backup.stat().st_mode & 0o777 == mode
    backup.chmod(open_mode)
    (source / "inner").chmod(0o700)
    cluster.run("put", "-r", source, f"/data/{prefix}")
    cluster.run("get", "-r", f"/data/{prefix}/inner", backup)
    assert backup.stat().st_mode & 0o777 == open_mode


def test_restore_from_a_more_open_root_keeps_the_source_private(cluster, prefix, tmp_path):
    source, backup, remote = tmp_path / "source", tmp_path / "backup", f"/data/{prefix}"
    for path, mode in (source, 0o700), (backup, 0o755):
        path.mkdir()
        path.chmod(mode)
    cluster.run("put", "-r", source, remote)
    warning = cluster.run("get", "-r", remote, backup).stderr.decode()
    cluster.run("put", "-r", backup, remote)
    assert cluster.get_entry(remote)["mode"] == "0700"
    assert f"{backup} keeps its mode 0755, which is more open than 0700 of {remote}" in warning
    assert cluster.run("get", "-r", remote, tmp_path / "new").stderr == b""


def test_put_gives_a_new_root_its_mode_and_an_existing_one_no_permission(cluster, prefix, tmp_path):
    for mode, expected in (0o775, "0775"), (0o757, "0755"), (0o777, "0755"):
        tmp_path.chmod(mode)
        cluster.run("put", "-r", tmp_path, f"/data/{prefix}")
        assert cluster.get_entry(f"/data/{prefix}")["mode"] == expected


@pytest.mark.parametrize("origin", ["edit", "parts"])
def test_repeated_get_skips_a_file_without_a_hash_until_it_differs(
    s3, cluster, directory, prefix, tmp_path, origin
):
    content = os.urandom(5 << 20)
    if origin == "edit":
        directory.write_remote("file", content)
        with open(directory / "file", "ab") as file:
            file.write(b"end")
    else:
        s3.complete_multipart_upload(**upload_parts(s3, f"{prefix}/file", [content, b"end"]))
    assert cluster.get_entry(f"/data/{prefix}/file")["blake3"] is None

    def count_downloads() -> int:
        result = cluster.run("get", "-r", "--json", f"/data/{prefix}", tmp_path)
        assert (tmp_path / "file").read_bytes() == content + b"end"
        return json.loads(result.stdout)["written_count"]

    assert [count_downloads(), count_downloads()] == [1, 0]
    for offset in 0, len(content) - 1, len(content):
        with open(tmp_path / "file", "r+b") as file:
            os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1]), offset)
        assert count_downloads() == 1


def test_repeated_get_keeps_a_root_closed_that_its_owner_has_closed(cluster, prefix, tmp_path):
    cluster.run("mkdir", f"/data/{prefix}")
    cluster.run("get", "-r", f"/data/{prefix}", backup := tmp_path / "backup")
    backup.chmod(0o700)
    cluster.run("get", "-r", f"/data/{prefix}", backup)
    assert backup.stat().st_mode & 0o777 == 0o700


def test_get_updates_a_read_only_directory_of_a_backup(cluster, prefix, tmp_path):
    source, backup = tmp_path / "source", tmp_path / "backup"
    (source / "raw").mkdir(parents=True)
    (source / "raw").chmod(0o555)
    cluster.run("put", "-r", source, f"/data/{prefix}")
    cluster.run("get", "-r", f"/data/{prefix}", backup)
    cluster.run("put", "-", f"/data/{prefix}/raw/file", input=b"content")
    cluster.run("get", "-r", f"/data/{prefix}/raw", backup / "raw")
    # Root writes the file also without this permission.
    assert (backup / "raw").stat().st_mode & 0o200
    assert (backup / "raw/file").read_bytes() == b"content"


@pytest.mark.parametrize("command", ["s3", "dashboard"])
def test_server_runs_without_a_standard_output(cluster, command):
    argv = ["sh", "-c", 'exec "$@" >&-', "sh", BINARY, command, "--listen", "127.0.0.1:0"]
    keys = {"HERONFS_S3_ACCESS_KEY": ACCESS_KEY, "HERONFS_S3_SECRET_KEY": SECRET_KEY}
    with subprocess.Popen(argv, env=cluster.environment | keys, stderr=subprocess.PIPE) as server:
        try:
            lines = (re.search(rb"http://[0-9.:]+", line) for line in server.stderr)
            url = next(filter(None, lines))[0].decode()
            assert send_request("GET", url)[0] == (403 if command == "s3" else 200)
        finally:
            server.kill()
