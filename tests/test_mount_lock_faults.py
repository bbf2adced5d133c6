"""File locks of mounts that are stopped, killed, paused, cut off or restricted to reading."""

import errno
import os
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from types import SimpleNamespace

import h5py
import pytest

from local_cluster import TIMEOUT_S, pause_processes, start_cluster, wait_until
from lock_helpers import LockProcess
from mount_helpers import (
    create_directory,
    expect_errno,
    list_recovery_files,
    run_shell,
    wait_for_request,
)

# For each file of the paused mount, the holder's first call after the pause.
FIRST_CALLS = {
    "read": ("pread", 1, 0),
    "write": ("pwrite", b"x", 0),
    "fsync": ("fsync",),
    "unlock": ("set_lock", "flock", "UN"),
    "convert": ("set_lock", "flock", "SH"),
}
# A lost exclusive lock refuses all changes by its mount, so these are separate mounts.
PAUSED_MOUNTS = ("paused", "undisturbed", "opened-before", "opened-after", "lock-file", "others")
# The files that no other client uses, and those with a shared lock.
UNDISTURBED_FILES = ("writing", "idle", "journaled")
# Those that the mount of `FIRST_CALLS` writes before and after it takes the locks that it loses.
INTACT_FILES = ("intact-earlier", "intact-later")
SHARED_FILES = ("unchanged", "relocked", "replaced", "appended")
# Those whose holder writes through a second descriptor, as the command of `flock FILE` does.
REOPENED_FILES = ("opened-before", "opened-after")
# The transaction exceeds the cache, so a query reads its uncommitted writes from the file.
SQL_STATEMENTS = (
    "create table t (value)",
    "pragma cache_size = 5",
    "begin",
    "insert into t values (zeroblob(200000))",
)
# Its job outlasts `flock`, and keeps the lock.
BACKGROUND_SCRIPT = 'exec 8<&0; (read _ <&8 && mkdir "$0"; echo "exit code $?" >&2) &'
OTHER_VOLUME = "lock-expiry"
LOCK_LEASE_DURATION_S = 20


@pytest.fixture(scope="module", autouse=True)
def expiry(cluster, mount, tmp_path_factory):
    """Lock files on a live, a paused and a killed mount. Other tests run during the expiry."""
    root = tmp_path_factory.mktemp("expiry")
    directory = create_directory(cluster, mount, "lock-expiry")
    with ExitStack() as stack:
        daemons = {}
        for name in *PAUSED_MOUNTS, "killed":
            (cache_directory := root / f"cache-{name}").mkdir()
            options = "--cache-dir", cache_directory
            daemons[name] = stack.enter_context(cluster.start_mount(root / name, *options))
        stack.callback(subprocess.run, ["fusermount3", "-uz", root / "killed"], check=True)
        stack.enter_context(cluster.start_mount(root / "waiting", "--timeout", "15s"))
        holder, waiter, closer, changer = (stack.enter_context(LockProcess()) for _ in range(4))
        cluster.run("volume", "create", OTHER_VOLUME)
        closing_daemon = stack.enter_context(
            cluster.start_mount(root / "closing", "--timeout", "10m")
        )
        for name, process in ("closing", closer), ("changing", changer):
            lock = process.open_file(root / "closing/data/lock-expiry" / name)
            assert process.run_call("wait_for_lock", lock, "flock", "EX") is None
        closed = closer.open_file(root / "closing" / OTHER_VOLUME / "closed")
        assert closer.run_call("write", closed, b"x") == 1
        cluster.run("put", "-", f"/{OTHER_VOLUME}/changed")
        changed = changer.open_file(root / "closing" / OTHER_VOLUME / "changed", os.O_RDONLY)
        paused_names = INTACT_FILES[0], *FIRST_CALLS, INTACT_FILES[1]
        mount_points = {"live": mount} | dict.fromkeys(paused_names, root / "paused")
        mount_points |= dict.fromkeys(UNDISTURBED_FILES, root / "undisturbed")
        descriptors = {}
        for name, mount_point in (mount_points | {"killed": root / "killed"}).items():
            directory.write_remote(name, b"aa")
            descriptors[name] = holder.open_file(mount_point / "data/lock-expiry" / name)
            assert holder.run_call("wait_for_lock", descriptors[name], "flock", "EX") is None
            assert holder.run_call("pwrite", descriptors[name], b"b", 0) == 1
        for name in SHARED_FILES:
            directory.write_remote(name, b"aa")
            descriptors[name] = holder.open_file(
                root / "paused/data/lock-expiry" / name, os.O_RDONLY
            )
            assert holder.run_call("wait_for_lock", descriptors[name], "flock", "SH") is None
            assert holder.run_call("pread", descriptors[name], 1, 0) == b"a"
        for name in REOPENED_FILES:
            directory.write_remote(name, b"aa")
            path = root / name / "data/lock-expiry" / name
            descriptors[name] = holder.open_file(path, os.O_RDONLY)
            assert holder.run_call("wait_for_lock", descriptors[name], "flock", "EX") is None
        descriptors["appender"] = holder.open_file(
            root / "opened-before/data/lock-expiry/opened-before", os.O_WRONLY | os.O_APPEND
        )
        journals = {"opened-before-journal": "opened-before", "journaled-journal": "undisturbed"}
        for name, mount_name in journals.items():
            descriptors[name] = holder.open_file(root / mount_name / "data/lock-expiry" / name)
            assert holder.run_call("write", descriptors[name], b"j") == 1
        volume = root / "lock-file/data"
        directory.write_remote("counter", b"0")
        unrelated = stack.enter_context(LockProcess())
        path = str(volume.parent / OTHER_VOLUME / "unrelated")
        descriptors["unrelated"] = unrelated.run_call("open_in_thread", path)
        descriptors["lock-file"] = holder.open_file(volume / "lock-expiry/lock-file")
        assert holder.run_call("wait_for_lock", descriptors["lock-file"], "flock", "EX") is None
        assert unrelated.run_call("write", descriptors["unrelated"], b"u") == 1
        for name in "closed-before-release", "closed-after-release":
            descriptors[name] = holder.open_file(volume / "lock-expiry" / name)
            assert holder.run_call("write", descriptors[name], name.encode()) == len(name)
        unlinked_path = root / "undisturbed/data/lock-expiry/unlinked"
        descriptors["unlinked"] = holder.open_file(unlinked_path)
        assert holder.run_call("wait_for_lock", descriptors["unlinked"], "flock", "EX") is None
        assert holder.run_call("unlink", str(unlinked_path)) is None
        descriptors["other-volume"] = holder.open_file(volume.parent / OTHER_VOLUME / "file")
        assert holder.run_call("write", descriptors["other-volume"], b"x") == 1
        database = str(root / "others/data/lock-expiry/database")
        for statement in SQL_STATEMENTS:
            assert holder.run_call("run_sql", database, statement) == []
        directory.write_remote("mapped", b"aa")
        descriptors["mapped"] = holder.open_file(root / "others/data/lock-expiry/mapped")
        assert holder.run_call("wait_for_lock", descriptors["mapped"], "flock", "EX") is None
        assert holder.run_call("store_mapped_byte", descriptors["mapped"], b"m") is None
        paths = root / "others/data/lock-expiry/inherited", root / "others" / OTHER_VOLUME / "job"
        argv = ["flock", paths[0], "sh", "-c", BACKGROUND_SCRIPT, paths[1]]
        pipes = dict.fromkeys(("stdin", "stderr"), subprocess.PIPE)
        background_job = stack.enter_context(subprocess.Popen(argv, **pipes))
        assert background_job.wait(TIMEOUT_S) == 0
        with pause_processes(cluster.list_peer_process_ids()):
            closer.start_call("close", closed)
            changer.start_call("fchmod", changed, 0o400)
            for process in closer, changer:
                wait_for_request(process)
                assert not process.has_result(0.2)
            stack.enter_context(pause_processes([closing_daemon.pid]))
        waiter_directory = root / "waiting/data/lock-expiry"
        descriptor = waiter.open_file(waiter_directory / "killed")
        waiter.start_call("wait_for_lock", descriptor, "flock", "EX")
        daemons["killed"].kill()
        paused_daemons = [daemons[name] for name in PAUSED_MOUNTS]
        with pause_processes([daemon.pid for daemon in paused_daemons]):
            yield SimpleNamespace(
                root=root,
                directory=directory,
                paused_daemons=[*paused_daemons, closing_daemon],
                unrelated=unrelated,
                closer=closer,
                changer=changer,
                database=database,
                background_job=background_job,
                holder=holder,
                descriptors=descriptors,
                waiter=waiter,
                waiter_directory=waiter_directory,
            )


@pytest.fixture
def hdf5_path(tmp_path):
    with h5py.File(tmp_path / "local.h5", "w") as file:
        file["value"] = 7
    return tmp_path / "local.h5"


def test_reader_locks_on_a_read_only_mount_over_quota(cluster, mount, prefix, hdf5_path, tmp_path):
    cluster.run("volume", "create", prefix)
    shutil.copy(hdf5_path, mount / prefix / "file")
    cluster.run("volume", "quota", prefix, 10)
    credential = tmp_path / "user.pem"
    cluster.run("credential", "create", "--role", "user", "--name", prefix, "--output", credential)
    cluster.run("volume", "grant", prefix, prefix, "--access", "read")
    options = "--read-only", "--credential", credential
    with (
        cluster.start_mount(tmp_path / "mount", *options),
        LockProcess() as writer,
        h5py.File(tmp_path / "mount" / prefix / "file") as file,
    ):
        assert file["value"][()] == 7
        descriptor = writer.open_file(mount / prefix / "file")
        assert writer.run_call("set_lock", descriptor, "flock", "EX") == "EAGAIN"


def test_stopped_mount_releases_its_locks(cluster, directory, prefix, tmp_path):
    with LockProcess() as process:
        with cluster.start_mount(tmp_path / "mount"):
            descriptor = process.open_file(tmp_path / "mount/data" / prefix / "file")
            assert process.run_call("set_lock", descriptor, "flock", "EX") is None
        descriptor = process.open_file(directory / "file")
        assert process.run_call("set_lock", descriptor, "flock", "EX") is None


def test_index_without_writes_grants_no_lock_and_reports_enolck(hdf5_path, tmp_path):
    path = tmp_path / "mount/data/file"
    (tmp_path / "cluster").mkdir()
    with start_cluster(tmp_path / "cluster", 3) as cluster, cluster.start_mount(tmp_path / "mount"):
        shutil.copy(hdf5_path, path)
        with h5py.File(path) as locked_file, LockProcess() as reader:
            descriptor = reader.open_file(path, os.O_RDONLY)
            with pause_processes(cluster.list_peer_process_ids()[:1]):
                time.sleep(LOCK_LEASE_DURATION_S)
                assert locked_file["value"][()] == 7
                locked_file.close()
                # Only the first lock waits for 5 s, also behind that release.
                deadline = time.monotonic() + 60
                for _ in range(20):
                    with expect_errno(errno.ENOLCK):
                        h5py.File(path)
                    assert time.monotonic() < deadline
                assert reader.run_call("set_lock", descriptor, "flock", "SH") == "ENOLCK"
                with h5py.File(path, locking=False) as file:
                    assert file["value"][()] == 7
            wait_until(lambda: not reader.run_call("set_lock", descriptor, "flock", "SH"), "a lock")


@pytest.fixture(scope="module")
def holder(expiry):
    """The holder of the locks of `expiry`, after they have expired and its mount has resumed."""
    waiter = expiry.waiter
    # This wait has lasted twice the `--timeout` of its mount.
    assert waiter.receive_result() is None
    for name in *FIRST_CALLS, "lock-file", "database", "mapped", "inherited", "closing", "changing":
        descriptor = waiter.open_file(expiry.waiter_directory / name)
        assert waiter.run_call("wait_for_lock", descriptor, "flock", "EX") is None
        if name == "changing":
            path = expiry.root / "waiting" / OTHER_VOLUME / "changed"
            assert waiter.run_call("chmod", str(path), 0o600) is None
        assert waiter.run_call("close", descriptor) is None
    for name in REOPENED_FILES:
        descriptor = waiter.open_file(expiry.waiter_directory / name)
        assert waiter.run_call("wait_for_lock", descriptor, "flock", "EX") is None
        assert waiter.run_call("pwrite", descriptor, b"bb", 0) == 2
        assert waiter.run_call("close", descriptor) is None
    descriptor = waiter.open_file(expiry.waiter_directory / "relocked")
    assert waiter.run_call("wait_for_lock", descriptor, "flock", "EX") is None
    expiry.directory.write_remote("replaced", b"bb")
    with open(expiry.directory / "appended", "ab") as file:
        file.write(b"b")
    for daemon in expiry.paused_daemons:
        daemon.send_signal(signal.SIGCONT)
    return expiry.holder


def test_killed_and_paused_mounts_lose_their_locks(expiry, holder):
    waiter = expiry.waiter
    descriptor = waiter.open_file(expiry.waiter_directory / "live")
    assert waiter.run_call("set_lock", descriptor, "flock", "EX") == "EAGAIN"
    assert holder.run_call("close", expiry.descriptors["live"]) is None
    assert expiry.directory.read_remote("live") == b"ba"

    for name, (function, *arguments) in FIRST_CALLS.items():
        expected = "ESTALE" if function == "pread" else "EIO"
        assert holder.run_call(function, expiry.descriptors[name], *arguments) == expected, name
        assert holder.run_call("pread", expiry.descriptors[name], 1, 0) == "ESTALE", name
        assert expiry.directory.read_remote(name) == b"aa", name
        assert holder.run_call("close", expiry.descriptors[name]) == "EIO", name
    # Each grant follows the release of the lost lock, which `close` does not wait for.
    paused_directory, descriptors = expiry.root / "paused/data/lock-expiry", {}
    for name in FIRST_CALLS:
        descriptors[name] = holder.open_file(paused_directory / name, os.O_RDONLY)
        assert holder.run_call("wait_for_lock", descriptors[name], "flock", "EX") is None, name
    for name in FIRST_CALLS:
        descriptor = holder.open_file(paused_directory / name)
        assert holder.run_call("pwrite", descriptor, b"c", 1) == 1
        assert holder.run_call("close", descriptor) is None
        assert holder.run_call("close", descriptors[name]) is None
        assert expiry.directory.read_remote(name) == b"ac"

    earlier, later = (expiry.descriptors[name] for name in INTACT_FILES)
    assert holder.run_call("pwrite", earlier, b"c", 1) == 1
    descriptor = waiter.open_file(expiry.waiter_directory / INTACT_FILES[0])
    assert waiter.run_call("set_lock", descriptor, "flock", "EX") == "EAGAIN"
    assert [holder.run_call("close", descriptor) for descriptor in (earlier, later)] == [
        None,
        "EIO",
    ]
    assert [expiry.directory.read_remote(name) for name in INTACT_FILES] == [b"bc", b"aa"]
    recovered = [path.read_bytes() for path in list_recovery_files(expiry.root / "cache-paused")]
    assert recovered == [b"ba"] * (len(FIRST_CALLS) + 1)


def test_sqlite_reports_a_lost_lock_as_an_io_error(expiry, holder):
    assert holder.run_call("run_sql", expiry.database, "select * from t") == "disk I/O error"


def test_lost_exclusive_lock_refuses_new_writers_until_its_release(expiry, holder):
    path = expiry.root / "opened-after/data/lock-expiry/opened-after"
    for flags in (os.O_WRONLY | os.O_TRUNC, os.O_WRONLY | os.O_APPEND, os.O_RDWR):
        assert holder.run_call("open", str(path), flags) == "EIO"
    assert holder.run_call("truncate", str(path), 0) == "EIO"
    assert path.read_bytes() == b"bb"
    holder.run_call("close", expiry.descriptors["opened-after"])
    wait_until(lambda: holder.run_call("truncate", str(path), 1) is None, "the release")
    assert expiry.directory.read_remote("opened-after") == b"b"


def test_lost_lock_refuses_every_change_until_its_release(expiry, holder):
    directory, descriptors = expiry.root / "lock-file/data/lock-expiry", expiry.descriptors
    counter, new_path = str(directory / "counter"), str(directory / "new-name")
    other_volume = expiry.root / "lock-file" / OTHER_VOLUME
    changes = [
        ("open", counter, os.O_WRONLY | os.O_TRUNC),
        ("open", new_path, os.O_WRONLY | os.O_CREAT),
        ("truncate", counter, 0),
        ("chmod", counter, 0o600),
        ("rename", counter, new_path),
        ("unlink", counter),
        ("mkdir", new_path),
        ("write", descriptors["closed-after-release"], b"x"),
        ("close", descriptors["closed-before-release"]),
        ("write", descriptors["other-volume"], b"y"),
        ("close", descriptors["other-volume"]),
        ("mkdir", str(other_volume / "holder")),
        ("chmod", str(other_volume), 0o700),
    ]
    assert [holder.run_call(*change) for change in changes] == ["EIO"] * len(changes)
    assert (directory / "counter").read_bytes() == b"0"
    assert expiry.unrelated.run_call("write", descriptors["unrelated"], b"v") == "EIO"
    # The shell ignores the error of a `close`, so its `open` must fail.
    for name in "output", "changed":
        assert run_shell(f"echo 1 > {name}", other_volume).returncode != 0
    assert holder.run_call("set_lock", descriptors["lock-file"], "flock", "UN") == "EIO"
    assert expiry.unrelated.run_call("close", descriptors["unrelated"]) == "EIO"
    assert holder.run_call("close", descriptors["closed-after-release"]) == "EIO"
    recovered = [path.read_bytes() for path in list_recovery_files(expiry.root / "cache-lock-file")]
    assert sorted(recovered) == [b"closed-after-release", b"closed-before-release", b"u", b"x"]
    for name in "closed-before-release", "closed-after-release":
        assert not expiry.directory.has_remote(name)
    assert holder.run_call("rename", counter, new_path) is None
    assert run_shell("echo 1 > output", other_volume).returncode == 0
    assert (expiry.root / "waiting" / OTHER_VOLUME / "output").read_bytes() == b"1\n"
    assert not (expiry.root / "waiting" / OTHER_VOLUME / "unrelated").exists()


def test_commit_in_another_volume_fails_if_the_lock_is_lost_during_its_upload(expiry, holder):
    assert expiry.closer.receive_result() == "EIO"
    assert not (expiry.root / "waiting" / OTHER_VOLUME / "closed").exists()


def test_delayed_change_in_another_volume_does_not_follow_the_next_holders(expiry, holder):
    assert expiry.changer.receive_result() == "EIO"
    assert (expiry.root / "waiting" / OTHER_VOLUME / "changed").stat().st_mode & 0o777 == 0o600


def test_lost_lock_refuses_the_holders_parent_in_another_volume(expiry, holder):
    with expect_errno(errno.EIO):
        (expiry.root / "closing" / OTHER_VOLUME / "parent").mkdir()


def test_lost_lock_refuses_a_background_job_in_another_volume(expiry, holder):
    _, messages = expiry.background_job.communicate(b"\n", TIMEOUT_S)
    assert messages.endswith(b"Input/output error\nexit code 1\n")


def test_lost_lock_refuses_the_holders_sibling_in_another_volume(expiry, holder):
    with LockProcess() as sibling:
        path = expiry.root / "closing" / OTHER_VOLUME / "sibling"
        assert sibling.run_call("mkdir", str(path)) == "EIO"


def test_stores_into_a_mapping_under_a_lost_lock_are_kept_for_recovery(expiry, holder):
    assert holder.run_call("fsync", expiry.descriptors["mapped"]) == "EIO"
    assert expiry.directory.read_remote("mapped") == b"aa"
    assert b"ma" in [
        path.read_bytes() for path in list_recovery_files(expiry.root / "cache-others")
    ]


def test_lost_exclusive_lock_fails_every_open_writer(expiry, holder):
    assert holder.run_call("write", expiry.descriptors["appender"], b"c") == "EIO"
    assert holder.run_call("close", expiry.descriptors["appender"]) == "EIO"
    assert expiry.directory.read_remote("opened-before") == b"bb"


def test_new_sqlite_journal_is_committed_unless_the_lock_on_its_database_is_lost(expiry, holder):
    assert holder.run_call("fsync", expiry.descriptors["opened-before-journal"]) == "EIO"
    assert not expiry.directory.has_remote("opened-before-journal")
    assert holder.run_call("fsync", expiry.descriptors["journaled-journal"]) is None
    assert holder.run_call("close", expiry.descriptors["journaled"]) is None
    assert expiry.directory.read_remote("journaled") == b"ba"


def test_reader_with_an_expired_lock_fails_only_if_the_file_has_changed(expiry, holder):
    results = [holder.run_call("pread", expiry.descriptors[name], 9, 0) for name in SHARED_FILES]
    assert results == [b"aa", b"aa", "ESTALE", "ESTALE"]


def test_writer_with_an_expired_lock_continues_if_no_other_client_used_the_file(expiry, holder):
    descriptor = expiry.descriptors["writing"]
    assert holder.run_call("pwrite", descriptor, b"c", 1) == 1
    assert holder.run_call("set_lock", descriptor, "flock", "UN") is None
    assert expiry.directory.read_remote("writing") == b"bc"


def test_expired_lock_on_a_file_that_its_holder_has_unlinked_is_restored(expiry, holder):
    path = expiry.root / "undisturbed/data/lock-expiry/after-unlink"
    assert holder.run_call("mkdir", str(path)) is None
    assert holder.run_call("set_lock", expiry.descriptors["unlinked"], "flock", "UN") is None


@pytest.mark.parametrize("name", ["idle", "unchanged"])
def test_expired_lock_is_restored_without_a_call_of_its_holder(expiry, holder, name):
    descriptor = holder.open_file(expiry.waiter_directory / name)
    wait_until(lambda: holder.run_call("find_conflict", descriptor, "EX"), "the restoration")
    assert holder.run_call("set_lock", descriptor, "flock", "EX") == "EAGAIN"
    assert holder.run_call("close", expiry.descriptors[name]) is None
    assert holder.run_call("wait_for_lock", descriptor, "flock", "EX") is None
