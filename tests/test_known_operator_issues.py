"""Expected failures of the operator's commands. A failed setup is not an expected failure."""

import fcntl
import json
import os
import re
import select
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import pytest

from local_cluster import BINARY, REPOSITORY, Cluster, pause_processes, start_cluster, wait_until
from test_known_issues import check_equal, expect_failure
from test_restore import get_time, read_tree, run_restore
from write_level_3_archive import EXPORT_IDENTITY, EXPORT_RECIPIENT

READY_PATTERN = r"the peer is ready.*address=(\S+)\n"


def list_records(cluster: Cluster, *arguments: object) -> list[dict]:
    return list(map(json.loads, cluster.run("--json", *arguments).stdout.splitlines()))


def count_copies(cluster: Cluster, path: str) -> dict[str, int]:
    lines = cluster.run("fsck", "--json", path, check=False).stdout.splitlines()
    return json.loads(lines[-1])["chunks_by_copy_count"]


def remove_chunk_files(cluster: Cluster, is_selected=lambda blob_id: True) -> None:
    for data_directory in cluster.directory.glob("peers/*/data"):
        for chunk in list_records(cluster, "inspect", data_directory):
            if is_selected(chunk["blob"]):
                os.unlink(chunk["file"])


@pytest.fixture
def small_cluster(tmp_path) -> Iterator[Cluster]:
    """Each of its 3 peers has every chunk once a write is acknowledged."""
    with start_cluster(tmp_path / "cluster", 3, "--chunk-size", "64KiB") as cluster:
        yield cluster


@contextmanager
def start_peer(cluster: Cluster, *options: object, prefix: tuple = ()) -> Iterator[str | None]:
    """Yield the address of a further peer, or `None` if it exits during its start."""
    log_path = cluster.directory / "further-peer.log"
    argv = [*prefix, BINARY, "peer", "--listen=127.0.0.1:0", "--reserve=0", *options]
    argv += ["--credential", cluster.directory / "credentials/peer.pem"]
    environment = cluster.environment | {"NO_COLOR": "1"}

    def find_address() -> str | None:
        match = re.search(READY_PATTERN, log_path.read_text())
        return match and match[1]

    with log_path.open("wb") as log, subprocess.Popen(argv, env=environment, stderr=log) as peer:
        try:
            wait_until(lambda: peer.poll() is not None or find_address(), "the start of the peer")
            yield find_address()
        finally:
            peer.kill()


@pytest.fixture
def peer_with_storage_directory(small_cluster, tmp_path) -> Iterator[tuple[str, Path, Path]]:
    """The address, the data directory and the storage directory, which has a chunk."""
    data_directory, storage_directory = tmp_path / "data", tmp_path / "storage"
    options = ("--data-dir", data_directory, "--storage-dirs", storage_directory)

    def store_chunks() -> list[dict]:
        small_cluster.run("put", "-", "/data/file", input=os.urandom(1 << 20))
        return list_records(small_cluster, "inspect", storage_directory)

    with start_peer(small_cluster, *options) as address:
        assert address
        wait_until(store_chunks, "a chunk in the storage directory")
        yield address, data_directory, storage_directory


def test_fsck_reports_a_lost_file_of_a_snapshot_while_later_ones_are_deleted(tmp_path):
    later_names = [f"later-{index}" for index in range(50)]
    with start_cluster(tmp_path, 5) as cluster:
        cluster.run("put", "-", "/data/lost", input=b"content")
        wait_until(lambda: count_copies(cluster, "/data/lost") == {"5": 1}, "a copy on each peer")
        remove_chunk_files(cluster)
        cluster.run("put", "-", "/data/intact", input=os.urandom(1 << 20))
        for name in "kept", *later_names:
            cluster.run("snapshot", "create", "/data", name)
        cluster.run("rm", "/data/lost")
        for process_id in cluster.list_peer_process_ids():
            wait_until(lambda: count_copies(cluster, "/data/intact") == {"5": 1}, "every holder")
            # The silent holder delays the check by 3 s, in which the latest snapshot is deleted.
            with pause_processes([process_id]), cluster.start("fsck", "--json", "/data") as process:
                while later_names and not select.select([process.stdout], [], [], 0.5)[0]:
                    cluster.run("snapshot", "delete", "/data", later_names.pop())
                totals = json.loads(process.stdout.readlines()[-1])
            check_equal(totals["unreadable_file_count"], 1)


def test_snapshot_restore_keeps_renamed_files_beside_lost_ones(small_cluster, tmp_path):
    cluster, source = small_cluster, tmp_path / "source"
    source.mkdir()
    # They precede the intact file, and exceed the number of concurrent copies.
    for index in range(150):
        (source / str(index)).write_text(str(index))
    cluster.run("put", "-r", source, "/data/tree/damaged")
    remove_chunk_files(cluster)
    cluster.run("put", "-", "/data/tree/intact", input=b"content")
    cluster.run("snapshot", "create", "/data/tree", "earlier")
    cluster.run("rm", "-r", "/data/tree/damaged")
    cluster.run("mv", "/data/tree/intact", "/data/tree/renamed")

    def is_stopped_by_lost_files() -> bool:
        arguments = ("snapshot", "restore", "--timeout=3s", "/data/tree", "earlier")
        return b"0 live peers confirmed" in cluster.run(*arguments, check=False).stderr

    wait_until(is_stopped_by_lost_files, "a restoration that reaches the lost files")
    names = {Path(entry["path"]).name for entry in list_records(cluster, "ls", "/data/tree")}
    assert names >= {"intact", "renamed"}


def test_restore_with_delete_keeps_a_renamed_file_that_was_open_at_that_time(directory):
    directory.write_remote("lock", b"")

    def append_line(log, line: bytes) -> None:
        # The release of the lock commits the open file implicitly.
        with open(directory / "lock") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            log.write(line)
            fcntl.flock(lock, fcntl.LOCK_UN)

    with open(directory / "log", "ab", buffering=0) as log:
        append_line(log, b"earlier\n")
        wait_until(lambda: read_tree(directory).get("log") == b"earlier\n", "the implicit commit")
        time = get_time()
        append_line(log, b"later\n")
    os.rename(directory / "log", directory / "log.1")
    assert run_restore(directory, time, "--delete").returncode in (0, 3)
    check_equal(any(b"earlier\n" in content for content in read_tree(directory).values()), True)


@pytest.mark.parametrize("source", ["snapshot", "time"])
def test_restore_replaces_a_lost_file_by_an_equal_intact_version(small_cluster, tmp_path, source):
    cluster, path = small_cluster, tmp_path / "file"
    path.write_bytes(os.urandom(1 << 20))
    cluster.run("put", path, "/data/tree/file")
    cluster.run("snapshot", "create", "/data/tree", "earlier")
    time = get_time()
    cluster.run("rm", "/data/tree/file")
    [entry] = list_records(cluster, "put", path, "/data/tree/file")
    remove_chunk_files(cluster, lambda blob_id: blob_id in str(entry["blobs"]))
    assert count_copies(cluster, "/data/tree/file") == {"0": 16}
    if source == "snapshot":
        cluster.run("snapshot", "restore", "/data/tree", "earlier")
    else:
        cluster.run("restore", "-r", "/data/tree", "--at", time)
    check_equal("0" in count_copies(cluster, "/data/tree/file"), False)


@contextmanager
def restart_peers(cluster: Cluster) -> Iterator[list[subprocess.Popen]]:
    """Run the peers of a stopped cluster, without the `bootstrap` of `heronfs dev`."""
    credential = cluster.directory / "credentials/peer.pem"
    with ExitStack() as stack:
        peers = []
        for directory in cluster.directory.glob("peers/*"):
            address = re.search(READY_PATTERN, (directory / "log").read_text())[1]
            options = ("--data-dir", directory / "data", "--credential", credential)
            peer = cluster.start("peer", "--listen", address, "--leave-timeout=1s", *options)
            peers.append(stack.enter_context(peer))
        yield peers


def test_second_discard_keeps_the_only_copy_of_another_index(tmp_path):
    export_path, identity_path = tmp_path / "root.age", tmp_path / "identity"
    identity_path.write_text(EXPORT_IDENTITY + "\n")
    with start_cluster(tmp_path / "cluster", 3) as cluster:
        cluster.run("put", "-", "/data/file", input=b"content")
        cluster.run("volume", "export", "/", export_path, "--recipient", EXPORT_RECIPIENT)
    directories = list(cluster.directory.glob("peers/*/data"))

    def remove_logs(name: str) -> list[Path]:
        """Return a hard link to each state file, which shows whether its peer keeps it."""
        # Only a crash makes the log necessary. The write waits until each peer has opened it.
        with restart_peers(cluster) as peers:
            cluster.run("credential", "token")
            for peer in peers:
                peer.kill()
        links = [directory.with_name(name) for directory in directories]
        for directory, link in zip(directories, links, strict=True):
            link.hardlink_to(directory / "index.redb")
            (directory / "index.wal").unlink()
        return links

    def is_discarded(link: Path) -> bool:
        with suppress(FileNotFoundError):
            return not link.samefile(link.with_name("data") / "index.redb")
        return True

    first_links = remove_logs("first")
    with restart_peers(cluster):
        wait_until(lambda: all(map(is_discarded, first_links)), "the first discard")
        wait_until(lambda: cluster.run("peers", check=False).stdout.count(b"online") == 3, "peers")
        cluster.run("volume", "import", "/", export_path, "--identity", identity_path)
    assert all(link.stat().st_nlink == 2 for link in first_links)
    second_links = remove_logs("second")
    with restart_peers(cluster):
        wait_until(lambda: all(map(is_discarded, second_links)), "the second discard")
    check_equal([link.stat().st_nlink for link in first_links], [2, 2, 2])


def test_revocation_by_name_reaches_a_credential_with_the_name_of_a_revoked_machine(
    small_cluster, tmp_path
):
    cluster = small_cluster
    [token] = list_records(cluster, "credential", "token")
    cluster.run("enroll", "--token", token["token"], "--data-dir", tmp_path / "data", "--name=lab")
    cluster.run("credential", "revoke", "lab")
    cluster.run("credential", "create", "--role=admin", "--name=lab", "--output", tmp_path / "pem")
    exit_code = cluster.run("credential", "revoke", "lab", check=False).returncode
    assert exit_code in (0, 2)
    check_equal({"name": "lab"} in list_records(cluster, "credential", "revoked"), exit_code == 0)


def test_inspect_finds_a_corrupt_chunk_in_a_storage_directory(
    small_cluster, peer_with_storage_directory
):
    _, data_directory, storage_directory = peer_with_storage_directory
    for chunk in list_records(small_cluster, "inspect", storage_directory):
        with open(chunk["file"], "r+b") as file:
            file.write(b"corrupt content")
    assert small_cluster.run("inspect", "--verify", storage_directory, check=False).returncode == 1
    check_equal(small_cluster.run("inspect", "--verify", data_directory, check=False).returncode, 1)


@expect_failure(reason="holders report the stored hash of a chunk without reading it")
def test_check_fails_if_every_copy_of_a_chunk_is_corrupt(small_cluster, tmp_path):
    source = tmp_path / "source"
    source.mkdir()
    (source / "file").write_bytes(os.urandom(1 << 20))
    small_cluster.run("put", "-r", source, "/data/tree")
    for data_directory in small_cluster.directory.glob("peers/*/data"):
        for chunk in list_records(small_cluster, "inspect", data_directory):
            with open(chunk["file"], "r+b") as file:
                file.write(b"corrupt content")
    exit_code = small_cluster.run("check", source, "heronfs:/data/tree", check=False).returncode
    assert exit_code in (0, 4)
    read = small_cluster.run("cat", "/data/tree/file", "--timeout=2s", check=False)
    assert read.returncode == 4
    check_equal(exit_code, 4)


def test_scrub_fails_while_a_storage_directory_is_unreadable(
    small_cluster, peer_with_storage_directory, tmp_path
):
    address, data_directory, storage_directory = peer_with_storage_directory
    storage_directory.rename(tmp_path / "absent")

    def is_withdrawn() -> bool:
        [status] = list_records(small_cluster, "status", "--peer", address)
        chunk_count = len(list_records(small_cluster, "inspect", data_directory))
        return "disk has failed" in str(status["warnings"]) and status["chunk_count"] <= chunk_count

    wait_until(is_withdrawn, "the withdrawal of the chunks of the storage directory")
    check_equal(small_cluster.run("scrub", "--peer", address, check=False).returncode, 4)


def test_export_to_a_symbolic_link_replaces_its_target(cluster, tmp_path):
    link, target = tmp_path / "link.age", tmp_path / "target.age"
    target.write_bytes(b"earlier export")
    link.symlink_to(target)
    cluster.run("volume", "export", "data", link, "--recipient", EXPORT_RECIPIENT)
    check_equal(target.read_bytes() == link.read_bytes(), True)


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_packaged_peer_stores_no_chunk_in_its_private_temporary_directory(small_cluster, tmp_path):
    unit = (REPOSITORY / "packaging/debian/heronfs.service").read_text()
    # With PrivateTmp, systemd mounts such a directory at /var/tmp, and deletes it at each stop.
    private_directory = tmp_path / "systemd-private-0-heronfs.service-0/tmp"
    private_directory.mkdir(parents=True)
    mode = "rw" if re.search(r"^PrivateTmp=(?!no)", unit, re.MULTILINE) else "ro"
    script = f'mount --bind -o {mode} "$0" /var/tmp && exec "$@"'
    prefix = ("unshare", "--mount", "sh", "-c", script, private_directory)
    options = ("--data-dir", tmp_path / "data", "--storage-dirs", "/var/tmp/heronfs")
    with start_peer(small_cluster, *options, prefix=prefix) as address:
        assert address or "/var/tmp" in (small_cluster.directory / "further-peer.log").read_text()
        check_equal(list(private_directory.glob("heronfs/chunks")), [])
