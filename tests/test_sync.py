"""`sync`, `check` and `checksum`."""

import fcntl
import json
import os
import pty
import random
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import pytest

from local_cluster import BINARY, TIMEOUT_S, Cluster, wait_until
from test_s3_mapping import upload_parts

OLD_TIME_NS = 1_000_000_000_123_456_789
# Root reads every directory unless it gives up its capabilities.
WITHOUT_CAPABILITIES = ["setpriv", "--bounding-set=-all", "--inh-caps=-all"] * (os.geteuid() == 0)
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs needs root")
needs_strace = pytest.mark.skipif(not shutil.which("strace"), reason="strace is not installed")

Tree = dict[str, bytes | str | None]


def write_tree(root: Path, tree: Tree) -> None:
    """Bytes are a file, a string is a link and `None` is a directory."""
    root.mkdir(exist_ok=True)
    for name, content in tree.items():
        path = root / name
        (path if content is None else path.parent).mkdir(parents=True, exist_ok=True)
        if isinstance(content, str):
            path.symlink_to(content)
        elif content is not None:
            path.write_bytes(content)
            os.utime(path, ns=(OLD_TIME_NS, OLD_TIME_NS))


def read_tree(root: Path) -> Tree:
    def read_entry(path: Path) -> bytes | str | None:
        if path.is_symlink():
            return os.readlink(path)
        return None if path.is_dir() else path.read_bytes()

    return {str(path.relative_to(root)): read_entry(path) for path in root.rglob("*")}


@dataclass
class Trees:
    """A source, its copy in a volume, and a local copy of that."""

    cluster: Cluster
    source: Path
    remote_path: str
    copy: Path

    @property
    def remote(self) -> str:
        return f"heronfs:{self.remote_path}"

    def upload(self, *options: object) -> dict:
        result = self.cluster.run("sync", "--json", self.source, self.remote, *options)
        return json.loads(result.stdout)

    def download(self, *options: object) -> dict:
        result = self.cluster.run("sync", "--json", self.remote, self.copy, *options)
        return json.loads(result.stdout)

    def try_upload(self, *options: object) -> tuple[int, str]:
        argv = [*WITHOUT_CAPABILITIES, BINARY, "sync", self.source, self.remote, *options]
        result = subprocess.run(
            argv, env=self.cluster.environment, capture_output=True, text=True, timeout=TIMEOUT_S
        )
        return result.returncode, result.stderr

    def list_files(self) -> list[str]:
        result = self.cluster.run("ls", "-R", "--json", self.remote_path, check=False)
        entries = map(json.loads, result.stdout.splitlines())
        paths = [entry["path"] for entry in entries if entry["type"] != "directory"]
        return [path.removeprefix(f"{self.remote_path}/") for path in paths]


@pytest.fixture
def trees(cluster, prefix, tmp_path) -> Trees:
    return Trees(cluster, tmp_path / "source", f"/data/{prefix}", tmp_path / "copy")


def get_counts(summary: dict) -> tuple[int, int, int]:
    return summary["written_count"], summary["skipped_count"], summary["removed_count"]


def test_sync_skips_by_size_and_time_unless_it_compares_checksums(trees):
    write_tree(trees.source, {"same": b"old", "a/hidden": b"old", "link": "same", "empty": None})
    assert get_counts(trees.upload()) == get_counts(trees.download()) == (3, 0, 0)
    write_tree(trees.source, {"a/hidden": b"new"})
    assert get_counts(trees.upload()) == (0, 3, 0)
    assert get_counts(trees.upload("--checksum")) == (1, 2, 0)
    assert get_counts(trees.download()) == (0, 3, 0)
    assert get_counts(trees.download("--checksum")) == (1, 2, 0)
    assert read_tree(trees.copy) == read_tree(trees.source)


def test_sync_copies_attributes_without_content_and_then_changes_nothing(trees):
    write_tree(trees.source, {"a/touched": b"1", "a/private": b"2", "b/rewritten": b"3"})
    trees.upload()
    trees.download()
    (trees.source / "a/touched").touch()
    (trees.source / "a/private").chmod(0o600)
    (trees.source / "b/rewritten").write_bytes(b"4")
    (trees.source / "b").chmod(0o500)
    assert get_counts(trees.upload()) == get_counts(trees.download()) == (1, 2, 0)

    def list_attributes(root: Path, *fields: str) -> list:
        statuses = [path.stat() for path in sorted(root.rglob("*"))]
        return [[getattr(status, field) for field in fields] for status in statuses]

    fields = "st_mode", "st_mtime_ns"
    assert list_attributes(trees.copy, *fields) == list_attributes(trees.source, *fields)
    expected = list_attributes(trees.copy, "st_ctime_ns")
    assert get_counts(trees.download()) == (0, 3, 0)
    assert list_attributes(trees.copy, "st_ctime_ns") == expected


def generate_tree(generator: random.Random, depth: int = 0) -> Tree:
    tree: Tree = {}
    # A directory sorts as if its name ended with "/", so between "a.txt" and "a0".
    for name in generator.sample(["a", "a.txt", "a0", "a\n", "é", "\U0010ffffz"], 4):
        kind = generator.choice(["file", "link", "directory"][: 2 if depth == 2 else 3])
        if kind == "directory":
            children = generate_tree(generator, depth + 1).items()
            tree |= {name: None} | {f"{name}/{child}": content for child, content in children}
        else:
            length = generator.randrange(1, 4)
            tree[name] = b"x" * length if kind == "file" else "y" * length
    return tree


def test_delete_mirrors_random_trees_whose_entries_change_their_types(trees):
    generator = random.Random(1)
    for _ in range(5):
        shutil.rmtree(trees.source, ignore_errors=True)
        write_tree(trees.source, tree := generate_tree(generator))
        assert trees.upload("--delete")["deferred_count"] == 0
        assert trees.download("--delete")["deferred_count"] == 0
        assert read_tree(trees.copy) == tree
        trees.cluster.run("check", trees.source, trees.remote)


def test_excluded_entries_are_neither_copied_nor_removed(trees):
    write_tree(trees.source, {"keep": b"", "x.tmp": b"", "a/cache/f": b"", "b/cache": b""})
    write_tree(trees.copy, {"gone/y.tmp": b"", "gone/other": b"", os.fsdecode(b"\xe9"): b""})
    options = "--delete", "--exclude", "*.tmp", "--exclude", "cache/"
    trees.upload(*options)
    assert trees.list_files() == ["b/cache", "keep"]
    assert trees.download(*options)["removed_count"] == 2
    assert sorted(read_tree(trees.copy)) == ["a", "b", "b/cache", "gone", "gone/y.tmp", "keep"]
    trees.cluster.run("check", trees.source, trees.remote, *options[1:])


def test_delete_reports_a_file_whose_path_has_a_directory_with_excluded_entries(trees):
    options = "--delete", "--exclude=*.tmp"
    write_tree(trees.source, {"a/b.tmp": b"", "c": b""})
    trees.upload()
    shutil.rmtree(trees.source / "a")
    assert (
        trees.cluster.run("sync", trees.source, trees.remote, *options, "--dry-run").stdout == b""
    )
    write_tree(trees.source, {"a": b""})
    exit_code, errors = trees.try_upload(*options)
    assert exit_code == 1 and "source/a, whose path has an entry of another type" in errors
    assert trees.list_files() == ["a/b.tmp", "c"]


def test_protected_files_stop_no_other_transfer(cluster, prefix, tmp_path):
    cluster.run("volume", "create", prefix)
    trees = Trees(cluster, tmp_path, f"/{prefix}/raw", tmp_path)
    write_tree(trees.source, {"changed": b"1", "gone": b"1"})
    trees.upload()
    cluster.run("protect", trees.remote_path, "--after", "0s")
    (trees.source / "gone").unlink()
    write_tree(trees.source, {"done": b""})
    assert trees.try_upload("--delete", "--last=done")[0] == 6
    assert trees.list_files() == ["changed", "done", "gone"]
    write_tree(trees.source, {"changed": b"22"} | {f"new/{index}": b"" for index in range(1500)})
    assert trees.try_upload()[0] == 6
    assert len(trees.list_files()) == 1503


def test_backup_from_successive_snapshots_transfers_only_the_changes(trees):
    write_tree(trees.source, {"a/same": b"1", "a/changed": b"2", "gone": b"3"})
    for name, expected_counts in ("first", (3, 0, 0)), ("second", (1, 1, 1)):
        trees.upload("--delete")
        trees.cluster.run("snapshot", "create", trees.remote_path, name)
        expected, snapshot = read_tree(trees.source), f"{trees.remote}/.snap/{name}"
        trees.cluster.run("rm", "-r", f"{trees.remote_path}/a")
        result = trees.cluster.run("sync", "--json", "--delete", snapshot, trees.copy)
        assert get_counts(json.loads(result.stdout)) == expected_counts
        assert read_tree(trees.copy) == expected
        trees.cluster.run("check", snapshot, trees.copy)
        (trees.source / "gone").unlink(missing_ok=True)
        (trees.source / "a/changed").write_bytes(b"4")


def test_dry_run_lists_the_changes_and_makes_none(trees):
    def list_changes(source: object, destination: object) -> list[str]:
        result = trees.cluster.run("sync", "--dry-run", "--delete", source, destination)
        return result.stdout.decode().splitlines()

    write_tree(trees.source, {"a/changed": b"1", "gone/f": b"", "same": b"", "touched": b"1"})
    assert len(list_changes(trees.source, trees.remote)) == 6
    assert trees.cluster.run("stat", trees.remote_path, check=False).returncode == 3
    trees.upload()
    assert len(list_changes(trees.remote, trees.copy)) == 6
    assert not trees.copy.exists()
    trees.download()
    shutil.rmtree(trees.source / "gone")
    (trees.source / "a/changed").write_bytes(b"2")
    for name in "new", "touched":
        (trees.source / name).touch()
    expected = ["replace a/changed", "create  new", "update  touched"]
    expected += ["remove  gone/f", "remove  gone/"]
    for _ in range(2):
        assert list_changes(trees.source, trees.remote) == expected
    trees.upload("--delete")
    for _ in range(2):
        assert list_changes(trees.remote, trees.copy) == expected


@pytest.mark.parametrize("mode", [0o000, 0o400])
def test_delete_removes_nothing_after_an_unreadable_directory(trees, mode):
    write_tree(trees.source, {"a-gone": b"", "closed/f": b"", "z": b""})
    trees.upload()
    (trees.source / "a-gone").unlink()
    write_tree(trees.source, {"new": b""})
    (trees.source / "closed").chmod(mode)
    exit_code, errors = trees.try_upload("--delete")
    assert exit_code == 1 and "source/closed" in errors and "--delete keeps 1 entries" in errors
    assert trees.list_files() == ["a-gone", "closed/f", "new", "z"]


def test_delete_removes_nothing_if_the_source_is_missing_or_has_no_file(trees):
    write_tree(trees.source, {"a/f": b""})
    trees.upload()
    trees.download()
    shutil.rmtree(trees.source)
    assert trees.try_upload("--delete")[0] == 1
    write_tree(trees.source, {"a": None})
    exit_code, errors = trees.try_upload("--delete")
    assert exit_code == 1 and "has no file" in errors
    assert trees.list_files() == ["a/f"]
    for remote, expected_code in (f"{trees.remote}/missing", 3), (f"{trees.remote}/empty", 1):
        trees.cluster.run("mkdir", "-p", f"{trees.remote_path}/empty")
        result = trees.cluster.run("sync", "--delete", remote, trees.copy, check=False)
        assert result.returncode == expected_code
    assert read_tree(trees.copy) == {"a": None, "a/f": b""}


@needs_strace
def test_delete_removes_nothing_after_a_partial_remote_listing(trees):
    tree: Tree = {f"z/{index}": b"" for index in range(1100)}
    write_tree(trees.source, tree | {"a": None})
    write_tree(trees.copy, tree | {"b-extra": b""})
    trees.upload()
    # The walk stalls at its first entry, with one of two pages.
    strace = ["strace", "-f", "-o", os.devnull, "-e", "inject=mkdirat:delay_exit=2s"]
    argv = [*strace, BINARY, "sync", "--delete", trees.remote, trees.copy]
    with subprocess.Popen(argv, env=trees.cluster.environment, stderr=subprocess.PIPE) as process:
        wait_until((trees.copy / "a").exists, "the first entry")
        trees.cluster.run("mv", trees.remote_path, f"{trees.remote_path}-moved")
        assert b"cannot list" in process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 3
    assert read_tree(trees.copy) == tree | {"a": None, "b-extra": b"", "z": None}


@contextmanager
def block_walk(trees: Trees, *options: str) -> Iterator[None]:
    """Run the body while an upload has listed the directory `a`, and not yet `z`."""
    write_tree(trees.source, {"a": None, "m": b"", "z": None})
    arguments = "sync", "--min-age=1s", trees.source, trees.remote, *options
    with open(trees.source / "m", "r+b") as file:
        fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
        fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        with trees.cluster.start(*arguments) as process:
            wait_until(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK, "the walk")
            yield
            file.close()
            assert process.wait(TIMEOUT_S) == 0


def test_delete_copies_a_file_that_was_moved_past_the_walk(trees):
    write_tree(trees.source, {"z/file": b"1"})
    trees.upload()
    with block_walk(trees, "--delete"):
        (trees.source / "z/file").rename(trees.source / "a/file")
    assert trees.list_files() == ["a/file", "m"]


def test_marker_waits_for_a_file_that_was_written_behind_the_walk(trees):
    with block_walk(trees, "--last=done"):
        write_tree(trees.source, {"a/file": b"1", "z/done": b""})
    entries = [trees.cluster.get_entry(f"{trees.remote_path}/{n}") for n in ("a/file", "z/done")]
    assert entries[0]["version"] < entries[1]["version"]


@contextmanager
def mount_tmpfs(path: Path) -> Iterator[None]:
    path.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", path], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", path], check=True)


@needs_root
@pytest.mark.parametrize(
    ("mount_name", "is_removed"), [(".", False), ("a/b c", False), ("a/b c", True)]
)
def test_delete_removes_nothing_from_an_unmounted_file_system(trees, mount_name, is_removed):
    with mount_tmpfs(trees.source / mount_name):
        write_tree(trees.source, {"a/b c/f": b""})
        trees.upload()
    if is_removed:
        shutil.rmtree(trees.source / "a")
    write_tree(trees.source, {"stray": b""})
    exit_code, errors = trees.try_upload("--delete")
    assert exit_code == 1 and "no longer a mount point" in errors
    assert "a/b c/f" in trees.list_files()
    os.remove(errors.split("or remove ")[1].split()[0])
    trees.upload("--delete")
    assert trees.list_files() == ["stray"]


def test_marker_is_committed_after_all_other_files(trees):
    data = {f"z/{index}": os.urandom(3000) for index in range(200)}
    markers = ["a/first.done", "first.done", "All.txt"]
    write_tree(trees.source, data | dict.fromkeys(markers, b""))
    assert get_counts(trees.upload("--last", "*.done", "--last", "All.txt")) == (203, 0, 0)
    lines = trees.cluster.run("ls", "-R", "--json", trees.remote_path).stdout.splitlines()
    paths = [entry["path"] for entry in sorted(map(json.loads, lines), key=lambda e: e["version"])]
    assert paths[-3:] == [f"{trees.remote_path}/{name}" for name in markers]


@needs_strace
def test_downloaded_marker_follows_the_fsync_of_the_directories(trees, tmp_path):
    write_tree(trees.source, {"done": b"", "data/file": b"1"})
    trees.upload()
    trace = tmp_path / "trace"
    strace = ["strace", "-f", "-y", "-e", "trace=fsync,linkat", "-o", trace]
    argv = [*strace, BINARY, "sync", "--last=done", trees.remote, trees.copy]
    subprocess.run(argv, env=trees.cluster.environment, check=True, timeout=TIMEOUT_S)
    assert re.search(r'"file".*fsync\(\d+<[^>]*/data>.*"done"', trace.read_text(), re.DOTALL)


def test_marker_is_withheld_after_a_failure(trees):
    write_tree(trees.source, {"done": b"", "data": b"", "other/unreadable": b"1"})
    (trees.source / "other/unreadable").chmod(0)
    exit_code, errors = trees.try_upload("--last", "done")
    assert exit_code == 1 and "--last withholds 1 files" in errors
    assert trees.list_files() == ["data"]


def test_marker_waits_for_young_files_of_its_own_run_only(trees):
    write_tree(trees.source, {"1/done": b"", "1/data/f": b"1", "2/done": b"", "2/data/f": b"2"})
    time.sleep(0.02)
    (trees.source / "2/data/f").touch()
    assert trees.upload("--last", "done", "--min-age", "1h")["deferred_count"] == 2
    assert trees.list_files() == ["1/data/f", "1/done"]


def test_marker_in_a_subdirectory_waits_for_files_that_were_written_before_it(trees):
    write_tree(trees.source, {"data/f": b"1"})
    with open(trees.source / "data/f", "ab"):
        write_tree(trees.source, {"logs/done": b""})
        _, errors = trees.try_upload("--last", "done", "--min-age", "1s")
        assert "data/f, which is open for writing" in errors and trees.list_files() == []
    trees.upload("--last", "done", "--min-age", "1s")
    assert trees.list_files() == ["data/f", "logs/done"]


def test_watch_stores_no_growing_file_even_if_its_time_is_old(trees):
    write_tree(trees.source, {"complete": b"1"})
    content = b""
    with trees.cluster.start(
        "sync", "--watch", "--min-age=2s", trees.source, trees.remote
    ) as watch:
        while not trees.list_files() or len(content) < 30:
            write_tree(trees.source, {"growing": (content := content + b"x")})
            time.sleep(0.1)
        wait_until(lambda: len(trees.list_files()) == 2, "the upload")
        watch.terminate()
        assert watch.wait(TIMEOUT_S) == 128 + signal.SIGTERM
    lines = trees.cluster.run("versions", "--json", f"{trees.remote_path}/growing").stdout
    assert [json.loads(line)["size"] for line in lines.splitlines()] == [len(content)]


def test_watch_repeats_a_failed_comparison_before_it_writes_the_marker(trees):
    write_tree(trees.source, {"data": b"old"})
    trees.upload()
    write_tree(trees.source, {"data": b"new", "done": b""})
    (trees.source / "data").chmod(0o200)
    options = "--watch", "--checksum", "--min-age=0", "--last=done"
    argv = [*WITHOUT_CAPABILITIES, BINARY, "sync", trees.source, trees.remote, *options]
    with subprocess.Popen(argv, env=trees.cluster.environment, stderr=subprocess.PIPE) as watch:
        try:
            assert any(b"--last withholds" in line for line in watch.stderr)
            (trees.source / "data").chmod(0o644)
            wait_until(lambda: "done" in trees.list_files(), "the marker")
        finally:
            watch.terminate()
    assert trees.cluster.run("cat", f"{trees.remote_path}/data").stdout == b"new"


def test_watch_follows_a_remote_tree_and_outlasts_its_absence(trees):
    write_tree(trees.source, {"a": b"1", "b": b"2"})
    trees.upload()
    with trees.cluster.start(
        "sync", "--watch", "--delete", "--min-age=0", trees.remote, trees.copy
    ):
        wait_until(
            lambda: sorted(trees.copy.glob("*")) == [trees.copy / "a", trees.copy / "b"], "b"
        )
        trees.cluster.run("rm", "-r", trees.remote_path)
        time.sleep(1.5)
        assert read_tree(trees.copy) == {"a": b"1", "b": b"2"}
        (trees.source / "b").rename(trees.source / "c")
        trees.upload()
        wait_until(lambda: sorted(os.listdir(trees.copy)) == ["a", "c"], "the rename")


@pytest.mark.parametrize(
    ("arguments", "expected_code", "expected_text"),
    [
        (["sync", ".", "/data/x"], 2, "heronfs:/VOLUME/path"),
        (["sync", "heronfs:/data", "heronfs:/data/x"], 2, "exactly one"),
        (["sync", "", "heronfs:/data/x"], 2, "empty"),
        (["sync", ".", "heronfs:/data/x", "--exclude=[a"], 2, "unclosed"),
        (["sync", ".", "heronfs:/data/x", "--last=done/"], 2, "cannot end with /"),
        (["sync", "--watch", "/missing", "heronfs:/data/x"], 1, "/missing"),
        (["sync", "--watch", "heronfs:/data/missing", "copy"], 3, "missing"),
        (["check", ".", "/data"], 2, "heronfs:/VOLUME/path"),
        (["checksum", "/data"], 2, "checksum -r"),
    ],
)
def test_bad_arguments_fail_at_once(cluster, arguments, expected_code, expected_text):
    result = cluster.run(*arguments, check=False)
    assert result.returncode == expected_code and expected_text in result.stderr.decode()


def test_sync_shows_a_progress_bar_on_a_terminal(trees):
    write_tree(trees.source, {"file": os.urandom(1 << 20)})
    controller, terminal = pty.openpty()
    environment = trees.cluster.environment | {"TERM": "xterm"}
    argv, output = [BINARY, "sync", trees.source, trees.remote], b""
    with subprocess.Popen(argv, env=environment, stdout=subprocess.DEVNULL, stderr=terminal):
        os.close(terminal)
        with open(controller, "rb", buffering=0) as screen, suppress(OSError):
            while data := screen.read(4096):
                output += data
    assert b"/1.00 MiB" in output


@pytest.fixture
def hashless_trees(trees, s3, directory, prefix):
    """Both trees have an edited and a multipart file, for which the index has no hash."""
    content = os.urandom(5 << 20)
    directory.write_remote("edited", content)
    with open(directory / "edited", "ab") as file:
        file.write(b"end")
    s3.complete_multipart_upload(**upload_parts(s3, f"{prefix}/multipart", [content, b"end"]))
    for name in "edited", "multipart":
        assert trees.cluster.get_entry(f"{trees.remote_path}/{name}")["blake3"] is None
        write_tree(trees.source, {name: content + b"end"})
    return trees


def test_check_lists_each_difference_in_content(hashless_trees):
    trees = hashless_trees
    write_tree(trees.source, {"file": b"old", "gone/f": b"", "link": "file", "type": b""})
    assert trees.upload()["written_count"] == 4
    other = f"{trees.remote_path}-copy"
    trees.cluster.run("put", "-r", trees.source, other)
    for source in trees.source, f"heronfs:{other}":
        result = trees.cluster.run("check", source, trees.remote)
        assert result.stdout == b"6 identical files, 0 differences, 0 failed\n"
    shutil.rmtree(trees.source / "gone")
    for name in "link", "type":
        (trees.source / name).unlink()
    changed = (trees.source / "edited").read_bytes()[:-1] + b"!"
    changes = {"file": b"new", "edited": changed, "multipart": changed, "link": "x", "type": None}
    write_tree(trees.source, changes)
    trees.cluster.run("sync", "--checksum", "--delete", trees.source, f"heronfs:{other}")
    for source in trees.source, f"heronfs:{other}":
        result = trees.cluster.run("check", source, trees.remote, check=False)
        assert result.returncode == 1
        assert result.stdout.decode().splitlines() == [
            *("differs edited", "differs file", "extra   gone/", "extra   gone/f", "differs link"),
            *("differs multipart", "extra   type", "missing type/"),
            "0 identical files, 8 differences, 0 failed",
        ]


@pytest.mark.skipif(not shutil.which("b3sum"), reason="b3sum is not installed")
def test_b3sum_accepts_the_manifest(hashless_trees):
    trees = hashless_trees
    names = ["-", "a\nb", "a\\n", "a\rb", " a  b ", "*a", "#a", "é/\t", "BLAKE3 (a) = b", "a\\\n/b"]
    write_tree(trees.source, {name: name.encode() for name in names} | {"empty": b"", "link": "-"})
    trees.upload()
    manifest = trees.copy
    manifest.write_bytes(trees.cluster.run("checksum", "-r", trees.remote_path).stdout)
    argv = ["b3sum", "-c", manifest]
    output = subprocess.check_output(argv, cwd=trees.source, stdin=subprocess.DEVNULL)
    assert output.count(b": OK\n") == len(names) + 3
    expected = subprocess.check_output(["b3sum", "multipart"], cwd=trees.source)
    assert trees.cluster.run("checksum", f"{trees.remote}/multipart").stdout == expected
