"""Another client sees an unfinished file only where a second process on a local disk would."""

import fcntl
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path

import h5py
import pytest

from mount_helpers import MIB, run_shell

# Each function changes the file `path`, and returns what the other side reads at `observed_path`.
Scenario = Callable[[Path, Path], bytes]


def kill_writer(path: Path, observed_path: Path) -> bytes:
    path.write_bytes(b"saved")
    run_shell(f"exec > {path.name}; printf half; kill -KILL $$", path.parent)
    return observed_path.read_bytes()


def run_command_group(path: Path, observed_path: Path) -> bytes:
    path.write_bytes(b"saved")
    script = f"{{ /bin/echo first; cat {observed_path} >&2; /bin/echo second; }} > {path.name}"
    return run_shell(script, path.parent).stderr


def lock_new_file(path: Path, observed_path: Path) -> bytes:
    with open(path, "wb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        return observed_path.read_bytes()


def replace_open_hdf5_file(path: Path, observed_path: Path) -> bytes:
    h5py.File(path, "w").close()
    argv = [sys.executable, "-c", "import h5py, sys; h5py.File(sys.argv[1], 'w')", path]
    with h5py.File(observed_path, "r"):
        assert b"unable to lock" in subprocess.run(argv, capture_output=True, check=False).stderr
    return observed_path.read_bytes()


@pytest.mark.parametrize(
    "scenario", [kill_writer, run_command_group, lock_new_file, replace_open_hdf5_file]
)
def test_unfinished_file_is_as_on_a_local_disk(
    directory, second_directory, tmp_path, scenario: Scenario
):
    expected = scenario(tmp_path / "file", tmp_path / "file")
    assert scenario(directory / "file", second_directory / "file") == expected


def test_full_spool_publishes_a_prefix_of_the_file(cluster, directory, prefix, tmp_path):
    content = bytes(range(256)) * (4 * MIB // 256)
    with (
        cluster.start_mount(tmp_path / "mount", "--spool-limit", "2MiB", "--cache-dir", tmp_path),
        open(tmp_path / "mount/data" / prefix / "file", "wb", buffering=0) as file,
    ):
        file.write(content)
        published = directory.read_remote("file")
    assert published and content.startswith(published)
