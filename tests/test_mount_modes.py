"""Modes permit the same calls on a mount as on a local file system."""

import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from local_cluster import BINARY, TIMEOUT_S, wait_until
from mount_helpers import create_directory

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="changing the user needs root")

AS_OTHER = ["setpriv", "--reuid=65534", "--regid=65534"]
CALLERS = {
    "root": [],
    "owner": ["setpriv", "--bounding-set=-all", "--inh-caps=-all"],
    "backup": ["setpriv", "--bounding-set=-all,+dac_read_search", "--inh-caps=-all"],
    "group member": [*AS_OTHER, "--groups=0"],
    "other": [*AS_OTHER, "--clear-groups"],
    "set-user-ID root": ["setpriv", "--ruid=65534", "--regid=65534", "--clear-groups"],
    "root of another namespace": [*AS_OTHER, "--clear-groups", "unshare", "--map-root-user"],
}
FILE_MODES = (0o444, 0o600, 0o066, 0o640, 0o606, 0o711, 0o4777)
DIRECTORY_MODES = (0o555, 0o700, 0o711, 0o744, 0o770, 0o1777)
PROGRAM = """
import errno, json, os, subprocess

def open_file(flags):
    return lambda path: os.close(os.open(path, flags))

def append_line(path):
    with open(path, "a") as file:
        file.write("line")

FILE_CALLS = {
    "access": lambda path: [os.access(path, mask) for mask in (os.R_OK, os.W_OK, os.X_OK)],
    "read": open_file(os.O_RDONLY),
    "execute": lambda path: subprocess.call([path]),
    "read and write": open_file(os.O_RDWR),
    "append": append_line,
    "touch": os.utime,
    "set time": lambda path: os.utime(path, (1, 1)),
    "truncate": lambda path: os.truncate(path, 1),
    "truncating open": open_file(os.O_RDONLY | os.O_TRUNC),
    "chmod": lambda path: os.chmod(path, 0o666),
}
DIRECTORY_CALLS = {
    "list": lambda path: sorted(os.listdir(path)),
    "search": lambda path: os.stat(f"{path}/file").st_size,
    "chdir": lambda path: subprocess.call(["/bin/true"], cwd=path),
    "create": lambda path: open_file(os.O_CREAT | os.O_WRONLY)(f"{path}/new"),
    "mkdir": lambda path: os.mkdir(f"{path}/new-directory"),
    "symlink": lambda path: os.symlink("file", f"{path}/link"),
    "rename": lambda path: os.rename(f"{path}/source", f"{path}/destination"),
    "unlink": lambda path: os.unlink(f"{path}/file"),
    "rmdir": lambda path: os.rmdir(f"{path}/empty"),
    "move": lambda path: os.rename(path, f"target/{path}"),
}
results = {}
for name in sorted(set(os.listdir()) - {"target"}):
    for call_name, call in (FILE_CALLS if "file" in name else DIRECTORY_CALLS).items():
        try:
            results[f"{name} {call_name}"] = call(f"./{name}")
        except OSError as error:
            results[f"{name} {call_name}"] = errno.errorcode[error.errno]
print(json.dumps(results))
"""


@pytest.fixture(scope="module")
def public_directory(cluster):
    """A local directory that every user may enter, with a mount at `mount`."""
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        os.chmod(name, 0o755)
        with cluster.start_mount(Path(name) / "mount", "--allow-other"):
            yield Path(name)


def run_calls(root: Path, caller: str) -> dict:
    (root / "target").mkdir()
    for path in root, root / "target":
        path.chmod(0o777)
    for mode in FILE_MODES:
        shutil.copyfile("/bin/true", root / f"file-{mode:o}")
        (root / f"file-{mode:o}").chmod(mode)
    for mode in DIRECTORY_MODES:
        path = root / f"directory-{mode:o}"
        (path / "empty").mkdir(parents=True)
        (path / "file").touch()
        (path / "source").touch()
        path.chmod(mode)
    argv = [*CALLERS[caller], "/usr/bin/python3", "-c", PROGRAM]
    return json.loads(subprocess.check_output(argv, cwd=root, timeout=TIMEOUT_S))


@pytest.mark.parametrize("caller", CALLERS)
def test_modes_permit_what_they_do_locally(cluster, public_directory, prefix, caller):
    if subprocess.call([*CALLERS[caller], "true"]) != 0:
        pytest.skip("users may not create a user namespace")
    (public_directory / prefix).mkdir()
    expected = run_calls(public_directory / prefix, caller)
    directory = create_directory(cluster, public_directory / "mount", prefix)
    assert run_calls(directory.path, caller) == expected


def test_working_directory_follows_the_mode_that_another_host_sets(directory, second_directory):
    argv = [*CALLERS["owner"], "sh", "-c", "while read name; do mkdir $name; echo $?; done"]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(argv, cwd=directory.path, **options) as shell:

        def create_subdirectory(name):
            print(name, file=shell.stdin, flush=True)
            return int(shell.stdout.readline())

        assert create_subdirectory("first") == 0
        second_directory.chmod(0o555)
        time.sleep(1.1)
        assert create_subdirectory("second") == 1
        second_directory.chmod(0o755)
        assert create_subdirectory("third") == 0


def test_modes_apply_to_a_job_of_the_shell_that_became_the_daemon(
    cluster, directory, prefix, tmp_path
):
    directory.write_remote("file", b"old")
    (directory / "file").chmod(0o444)
    job = f"read line; if true > {tmp_path}/data/{prefix}/file; then echo yes; else echo no; fi"
    script = f'exec 3<&0; "$@" <&3 & exec {BINARY} mount {tmp_path} > /dev/null'
    argv = ["sh", "-c", script, "sh", *CALLERS["owner"], "sh", "-c", job]
    options = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "env": cluster.environment}
    with subprocess.Popen(argv, **options) as daemon:
        try:
            wait_until(tmp_path.is_mount, "the mount")
            daemon.stdin.close()
            assert daemon.stdout.readline() == b"no\n"
        finally:
            daemon.terminate()
    assert directory.read_remote("file") == b"old"
