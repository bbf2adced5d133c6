"""A call acts on the paths and the version that its caller means, or raises."""

import asyncio
import errno
import os
import stat

import fsspec
import numpy
import pandas
import pyarrow.fs
import pytest
import zarr
from test_namespace import create_files, list_files

# Each name is also a pattern that matches `scan1`.
SPECIAL_NAMES = ["scan[1]", "scan?", "scan*"]


@pytest.mark.parametrize("name", SPECIAL_NAMES)
def test_zarr_overwrites_only_its_own_store_and_chunks(fs, directory, name):
    urls = [f"heronfs://{directory}/{it}" for it in ["scan1", name]]
    for url in [*urls, urls[1]]:
        array = zarr.create_array(url, data=numpy.arange(1, 5), chunks=(2,), overwrite=True)
    array[2:] = 0
    assert [zarr.open_array(url)[:].tolist() for url in urls] == [[1, 2, 3, 4], [1, 2, 0, 0]]


@pytest.mark.parametrize("name", SPECIAL_NAMES)
def test_existing_name_is_never_a_pattern(fs, directory, tmp_path, name):
    create_files(fs, directory, ["scan1/a", f"{name}/a", f"{name}/b"])
    path = f"{directory}/{name}"
    assert fs.cat(f"{path}/a") == f"{name}/a".encode()
    assert list(fs.cat(f"{path}/*")) == [f"{path}/a", f"{path}/b"]
    (tmp_path / "scan1").mkdir()
    fs.get(path, str(tmp_path), recursive=True)
    fs.put(tmp_path / name, f"{directory}/put", recursive=True)
    fs.copy(path, f"{directory}/copy", recursive=True)
    fs.rm(f"{path}/a")
    fs.mv(path, f"{directory}/moved")
    expected = ["copy/a", "copy/b", "moved/b", "put/a", "put/b", "scan1/a"]
    assert list_files(fs, directory) == expected


@pytest.mark.parametrize("name", ["scan[1]", "scan?", "*"])
def test_ambiguous_removal_or_move_is_refused(fs, directory, name):
    create_files(fs, directory, ["*", "scan1"])
    for call in [fs.rm, lambda path: fs.mv(path, f"{directory}/moved/")]:
        with pytest.raises(OSError, match="pattern") as failure:
            call(f"{directory}/{name}")
        assert failure.value.errno == errno.EINVAL
    fs.rm([f"{directory}/*"])
    assert list_files(fs, directory) == ["scan1"]


@pytest.mark.parametrize("name", SPECIAL_NAMES)
def test_absent_key_of_a_library_is_no_pattern(fs, directory, name):
    create_files(fs, directory, ["scan1"])
    mapping, path = fsspec.get_mapper(f"heronfs://{directory}"), f"{directory}/{name}"
    for call in [mapping.__getitem__, mapping.__delitem__]:
        with pytest.raises(KeyError):
            call(name)
    with pytest.raises(FileNotFoundError):
        pyarrow.fs.PyFileSystem(pyarrow.fs.FSSpecHandler(fs)).delete_dir(path)
    with pytest.raises(FileNotFoundError):
        asyncio.run(fs._rm(path))
    assert list_files(fs, directory) == ["scan1"]


def test_pattern_with_a_final_slash_removes_only_directories(fs, directory):
    create_files(fs, directory, ["a/b", "c"])
    fs.rm(f"{directory}/*/", recursive=True)
    assert list_files(fs, directory) == ["c"]


def test_absent_path_does_not_stop_the_other_removals(fs, directory):
    create_files(fs, directory, ["a", "z"])
    with pytest.raises(FileNotFoundError):
        fs.rm([f"{directory}/{name}" for name in ["a", "m/absent", "z"]])
    assert list_files(fs, directory) == []


def test_tree_that_a_pattern_has_removed_is_restored_whole(cluster, fs, directory):
    names = ["d/a/b", "d/c"]
    create_files(fs, directory, names)
    fs.rm(f"{directory}/d/**", recursive=True)
    cluster.run("undelete", "-r", f"/{directory}/d")
    assert list_files(fs, directory) == names


def test_no_source_replaces_another_one(fs, directory):
    names = ["a/x", "b/x"]
    create_files(fs, directory, names)
    first, second = (f"{directory}/{name}" for name in names)
    with pytest.raises(FileExistsError):
        fs.copy([first, second], f"{directory}/c")
    with pytest.raises(FileExistsError):
        fs.mv([first, second], [second, f"{directory}/c"])
    with pytest.raises(ValueError, match="2 sources and 1 destinations"):
        fs.copy([first, second], [f"{directory}/c"])
    assert list_files(fs, directory) == names


@pytest.mark.parametrize(
    ("source", "options", "expected"),
    [
        ("d", {"maxdepth": 3}, ["e/a/b/x"]),
        ("d/*", {}, ["e/a/b/x"]),
        (["d"], {}, ["e/d/a/b/x"]),
    ],
)
def test_copied_tree_keeps_its_structure(fs, directory, source, options, expected):
    create_files(fs, directory, ["d/a/b/x"])
    is_list = isinstance(source, list)
    source = [f"{directory}/{it}" for it in source] if is_list else f"{directory}/{source}"
    fs.copy(source, f"{directory}/e", recursive=True, **options)
    assert list_files(fs, directory) == ["d/a/b/x", *expected]


def test_put_fails_for_a_directory_that_it_cannot_list(fs, directory, tmp_path, monkeypatch):
    def refuse_listing(function):
        def list_directory(path):
            if os.path.basename(path) == "private":
                raise PermissionError(errno.EACCES, "permission denied", path)
            return function(path)

        return list_directory

    (tmp_path / "private").mkdir()
    (tmp_path / "private/file").touch()
    # No mode keeps root from a listing.
    with monkeypatch.context() as patch:
        for name in ["listdir", "scandir"]:
            patch.setattr(os, name, refuse_listing(getattr(os, name)))
        for source in [str(tmp_path), f"{tmp_path}/*", f"{tmp_path}/*/file"]:
            with pytest.raises(PermissionError):
                fs.put(source, directory, recursive=True)


def test_put_stores_a_linked_directory_and_refuses_a_cycle(fs, directory, tmp_path):
    for name in ["run", "target"]:
        (tmp_path / name).mkdir()
    (tmp_path / "target/file").touch()
    (tmp_path / "run/link").symlink_to("../target")
    fs.put(tmp_path / "run", directory, recursive=True)
    assert list_files(fs, directory) == ["run/link/file"]
    (tmp_path / "target/cycle").symlink_to("../run")
    with pytest.raises(OSError) as failure:
        fs.put(tmp_path / "run", directory, recursive=True)
    assert failure.value.errno == errno.ELOOP


def test_copies_of_a_private_tree_are_private(fs, directory, tmp_path):
    (tmp_path / "private").mkdir(0o700)
    (tmp_path / "private/file").touch(0o600)
    copy = directory.replace("data", "other", 1)
    fs.put(tmp_path / "private", directory, recursive=True)
    fs.copy(f"{directory}/private", copy, recursive=True)
    fs.get(copy, tmp_path / "copy", recursive=True)
    modes = [stat.S_IMODE((tmp_path / it).stat().st_mode) for it in ["copy", "copy/file"]]
    assert modes == [0o700, 0o600]


@pytest.mark.parametrize(("mode", "expected"), [(None, 0o755), (0o777, 0o755), (0o700, 0o700)])
def test_mode_of_mkdir_only_restricts_the_default(fs, path, mode, expected):
    fs.mkdir(path, mode=mode)
    assert fs.info(path)["mode"] == expected


def test_link_is_an_error_and_never_absent_data(cluster, fs, directory, tmp_path):
    zarr.create_array(tmp_path / "array", data=numpy.arange(1, 5), chunks=(2,))
    (tmp_path / "table").mkdir()
    for name in ["0.parquet", "1.parquet"]:
        pandas.DataFrame({"value": [1]}).to_parquet(tmp_path / "table" / name)
    for index, path in enumerate([tmp_path / "array/c", tmp_path / "table/1.parquet"]):
        path.rename(tmp_path / str(index))
        path.symlink_to(f"../{index}")
    cluster.run("sync", tmp_path, f"heronfs:/{directory}")
    link = f"{directory}/array/c"
    calls = [
        lambda: zarr.open_array(f"heronfs://{directory}/array")[:],
        lambda: pandas.read_parquet(f"heronfs://{directory}/table"),
        lambda: fs.exists(f"{link}/a/b"),
        lambda: fs.glob(f"{link}/*"),
        lambda: fs.find(link),
        lambda: fs.cat(f"{link}/*"),
        lambda: fs.cat([f"{link}/0"], on_error="omit"),
        lambda: fs.rm(f"{link}/0"),
        lambda: fs.copy([f"{link}/0"], [f"{directory}/copy"], on_error="ignore"),
    ]
    for call in calls:
        with pytest.raises(OSError) as failure:
            call()
        assert failure.value.errno == errno.ELOOP
    assert (fs.info(link)["islink"], fs.info(link)["destination"]) == (True, "../0")
    fs.rm(link, recursive=True)
    assert list_files(fs, f"{directory}/0") == ["0", "1"]


def test_version_is_read_or_refused(fs, directory, path, tmp_path):
    fs.pipe_file(path, b"old")
    version = fs.info(path)["version"]
    fs.pipe_file(path, b"new")
    assert fs.cat_ranges([path], 0, 3, version=version) == [b"old"]
    for copy in [f"{directory}/copy", path.replace("data", "other", 1)]:
        fs.copy(path, copy, version=version)
        assert fs.cat(copy) == b"old"
    calls = [fs.rm, fs.rm_file, fs.ls, fs.find, fs.du, fs.touch]
    calls += [lambda it, **options: fs.mv(it, f"{it}-moved", **options)]
    calls += [lambda it, **options: fs.pipe(it, b"", **options)]
    for call in calls:
        with pytest.raises(TypeError, match="version"):
            call(path, version=version)
    with pytest.raises(FileExistsError):
        fs.copy(f"{directory}/copy", path, mode="create")
    assert fs.cat(path) == b"new"
    fs.rm(path)
    fs.get(path, str(tmp_path), version=version)
    assert (tmp_path / "file").read_bytes() == b"old"
    assert fs.exists(path, version=version) and not fs.exists(path, version=1 << 40)
