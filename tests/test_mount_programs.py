"""Unmodified analysis and copy programs on the mount, checked from a second client."""

import io
import os
import random
import stat
import subprocess
from pathlib import Path

import h5py
import mrcfile
import numpy as np
import pytest

from mount_helpers import MIB


def generate_array(*shape: int) -> np.ndarray:
    return np.random.default_rng(sum(shape)).random(shape, dtype=np.float32)


def test_h5py_in_every_mode(directory):
    frames, dark = generate_array(40, 256, 256), generate_array(300, 300)
    with h5py.File(directory / "scan.h5", "w") as file:
        file.create_dataset("frames", data=frames, chunks=(1, 256, 256))
    with h5py.File(directory / "scan.h5", "a") as file:
        file.create_dataset("dark", data=dark, compression="gzip")
    with h5py.File(directory / "scan.h5", "r+") as file:
        file["frames"][7] = frames[7] = 0
        file.attrs["detector"] = "camera-2"
    for source in directory / "scan.h5", io.BytesIO(directory.read_remote("scan.h5")):
        with h5py.File(source, "r") as file:
            assert np.array_equal(file["frames"], frames)
            assert np.array_equal(file["dark"], dark)
            assert file.attrs["detector"] == "camera-2"
    # The lock of the new file commits it empty. Then each of the three writers commits once.
    assert directory.list_version_sizes("scan.h5")[3:] == [0]


def test_edits_of_a_large_file_reuse_its_blob(directory, s3, prefix):
    frames = generate_array(100, 256, 256)
    with h5py.File(directory / "scan.h5", "w") as file:
        file.create_dataset("frames", data=frames, chunks=(1, 256, 256))
    [first_blob_id] = directory.cluster.get_entry(f"{directory.remote_path}/scan.h5")["blobs"]
    for index in range(3):
        with h5py.File(directory / "scan.h5", "r+") as file:
            file["frames"][index::9, 5] = frames[index::9, 5] = index
    assert first_blob_id in directory.cluster.get_entry(f"{directory.remote_path}/scan.h5")["blobs"]
    content = directory.read_remote("scan.h5")
    part = s3.get_object(Bucket="data", Key=f"{prefix}/scan.h5", PartNumber=1)
    assert (part["PartsCount"], hash(part["Body"].read())) == (1, hash(content))
    for source in directory / "scan.h5", io.BytesIO(content):
        with h5py.File(source, "r") as file:
            assert np.array_equal(file["frames"], frames)


def test_numpy_maps_a_file_of_another_client(directory):
    array, buffer = generate_array(3000, 1000), io.BytesIO()
    np.save(buffer, array)
    directory.write_remote("array.npy", buffer.getvalue())
    mapped = np.load(directory / "array.npy", mmap_mode="r")
    assert np.array_equal(mapped[::-97, 5], array[::-97, 5])
    assert np.array_equal(mapped, array)


def test_numpy_writes_through_a_shared_mapping(directory):
    array = generate_array(1500, 1000)
    np.save(directory / "array.npy", array)
    mapped = np.load(directory / "array.npy", mmap_mode="r+")
    mapped[100:900] = array[100:900] = 2
    mapped.flush()
    assert np.array_equal(np.load(io.BytesIO(directory.read_remote("array.npy"))), array)


def test_mrcfile_writes_edits_and_maps(directory, tmp_path):
    volume = generate_array(30, 256, 256)
    with mrcfile.new(directory / "map.mrc") as file:
        file.set_data(volume)
    with mrcfile.open(directory / "map.mrc", "r+") as file:
        file.voxel_size = 1.5
    with mrcfile.mmap(directory / "map.mrc") as file:
        assert np.array_equal(file.data, volume)
    directory.run("get", "map.mrc", tmp_path / "map.mrc")
    assert mrcfile.validate(tmp_path / "map.mrc")
    with mrcfile.open(tmp_path / "map.mrc") as file:
        assert np.array_equal(file.data, volume)
        assert file.voxel_size.x == 1.5


@pytest.fixture
def source_tree(tmp_path):
    root = tmp_path / "tree"
    (root / "a" / "b").mkdir(parents=True)
    (root / "empty directory").mkdir(mode=0o700)
    files = {"a/b/large": 9 * MIB + 1, "a/empty": 0, "e\u0301": 1, "a/read-only": 70_000}
    files |= {f"a/small-{index}": index * 37 for index in range(40)}
    for name, size in files.items():
        (root / name).write_bytes(os.urandom(size))
    with open(root / "sparse", "wb") as file:
        file.seek(5 * MIB)
        file.write(b"end")
    (root / "a/read-only").chmod(0o400)
    (root / "e\u0301").chmod(0o755)
    (root / "link").symlink_to("a/b/large")
    (root / "dangling").symlink_to("../missing")
    for index, path in enumerate([root, *root.rglob("*")]):
        os.utime(path, ns=(0, 1_600_000_000_123_456_789 + index), follow_symlinks=False)
    return root


def describe_tree(root: Path) -> dict:
    """Return the type, mode, modification time and content of each entry."""

    def describe_path(path: Path) -> tuple:
        status = path.lstat()
        if stat.S_ISREG(status.st_mode):
            content = hash(path.read_bytes())
        else:
            content = path.readlink() if path.is_symlink() else None
        return status.st_mode, status.st_mtime_ns, content

    return {path.relative_to(root): describe_path(path) for path in [root, *root.rglob("*")]}


def run_program(*argv: object) -> str:
    result = subprocess.run(list(map(str, argv)), capture_output=True, text=True, check=False)
    assert (result.returncode, result.stderr) == (0, "")
    return result.stdout


def test_cp_preserves_a_tree_with_one_version_per_file(
    directory, source_tree, second_mount, prefix
):
    run_program("cp", "-a", source_tree, directory.path)
    assert describe_tree(second_mount / "data" / prefix / "tree") == describe_tree(source_tree)
    assert directory.list_version_sizes("tree/a/b/large") == [9 * MIB + 1]
    run_program("rm", "-r", directory / "tree")
    assert not directory.has_remote("tree")


def test_tar_extracts_and_archives_a_tree(directory, source_tree, second_mount, prefix, tmp_path):
    archive = tmp_path / "tree.tar"
    run_program("tar", "cf", archive, "--format=pax", "-C", tmp_path, "tree")
    run_program("tar", "xf", archive, "-C", directory.path)
    assert describe_tree(second_mount / "data" / prefix / "tree") == describe_tree(source_tree)
    run_program("tar", "cf", archive, "-C", directory.path, "tree")


def test_second_rsync_copies_nothing(directory, source_tree, second_mount, prefix):
    run_program("rsync", "-a", source_tree, directory.path)
    assert describe_tree(second_mount / "data" / prefix / "tree") == describe_tree(source_tree)
    assert run_program("rsync", "-a", "--itemize-changes", source_tree, directory.path) == ""
    (source_tree / "a/b/large").write_bytes(b"changed")
    run_program("rsync", "-a", source_tree, directory.path)
    assert directory.read_remote("tree/a/b/large") == b"changed"


@pytest.mark.parametrize("seed", range(3))
def test_random_operations_match_a_local_file(directory, tmp_path, seed):
    generator = random.Random(seed)
    flags = os.O_RDWR | os.O_CREAT
    local, mounted = os.open(tmp_path / "file", flags), os.open(directory / "file", flags)
    operations = ["read", "write", "append", "truncate", "fsync", "reopen"]
    for step in range(600):
        [operation] = generator.choices(operations, weights=[30, 25, 15, 6, 1, 1])
        size = os.fstat(local).st_size
        offset = generator.randrange(10 * MIB) if step % 7 == 0 else generator.randint(0, size)
        length = generator.randint(1, generator.choice([10, 5000, 2 * MIB]))
        if operation == "read":
            is_equal = os.pread(mounted, length, offset) == os.pread(local, length, offset)
            assert is_equal, f"step {step}: {length} bytes at {offset} differ"
        elif operation in ("write", "append"):
            data, offset = generator.randbytes(length), size if operation == "append" else offset
            assert os.pwrite(mounted, data, offset) == os.pwrite(local, data, offset)
        elif operation == "truncate":
            for descriptor in local, mounted:
                os.ftruncate(descriptor, offset if step % 3 else 0)
        else:
            if operation == "fsync":
                os.fsync(mounted)
            else:
                os.close(mounted)
                mounted = os.open(directory / "file", flags)
            is_equal = directory.read_remote("file") == (tmp_path / "file").read_bytes()
            assert is_equal, f"step {step}: the committed version differs"
        assert os.fstat(mounted).st_size == os.fstat(local).st_size
    os.close(mounted)
    os.close(local)
    is_equal = directory.read_remote("file") == (tmp_path / "file").read_bytes()
    assert is_equal
