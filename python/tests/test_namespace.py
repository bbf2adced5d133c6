"""Listings, moves and removals, and the errors of all calls."""

import errno
import os
import pickle

import fsspec
import pytest

import heronfs
from local_cluster import pause_processes


def list_files(fs, directory):
    return [path.removeprefix(f"{directory}/") for path in fs.find(directory)]


def create_files(fs, directory, names):
    fs.pipe({f"{directory}/{name}": name.encode() for name in names})


def test_root_lists_the_volumes(fs):
    assert {"data", "other"} <= set(fs.ls("heronfs://", detail=False))
    assert fs.isdir("") and fs.isdir("heronfs:///data/") and not fs.exists("absent")


def test_listing_has_more_entries_than_a_page(fs, directory):
    names = sorted(f"sub/{index}" for index in range(1100))
    create_files(fs, directory, names)
    assert list_files(fs, directory) == names
    assert len(fs.ls(f"{directory}/sub")) == len(fs.cat(f"{directory}/sub/*")) == len(names)
    assert fs.find(directory, maxdepth=1, withdirs=True) == [directory, f"{directory}/sub"]
    fs.rm(f"{directory}/sub", recursive=True)
    assert fs.ls(directory) == []


def test_info_equals_the_entry_of_the_command(cluster, fs, path):
    fs.pipe_file(path, b"content")
    info, entry = fs.info(path), cluster.get_entry(f"/{path}")
    assert all(info[key] == entry[key] for key in ["type", "size", "version", "blake3"])
    assert (fs.ls(path), fs.find(path)) == ([info], [path])


@pytest.mark.parametrize(
    ("source", "destination", "expected"),
    [
        ("a/x", "z", ["a/y", "b/w", "z"]),
        ("a/x", "b", ["a/y", "b/w", "b/x"]),
        ("a", "c", ["b/w", "c/x", "c/y"]),
        ("a", "b", ["b/a/x", "b/a/y", "b/w"]),
        ("a/", "b", ["b/w", "b/x", "b/y"]),
        ("a/*", "c", ["b/w", "c/x", "c/y"]),
        ("a/**", "c", ["b/w", "c/x", "c/y"]),
        ("a/*", "a/", ["a/x", "a/y", "b/w"]),
        ("a", "a", ["a/x", "a/y", "b/w"]),
    ],
)
def test_move_renames_and_keeps_the_versions(fs, directory, source, destination, expected):
    def list_versions():
        return {it["version"] for it in fs.find(directory, detail=True).values()}

    create_files(fs, directory, ["a/x", "a/y", "b/w"])
    versions = list_versions()
    fs.mv(f"{directory}/{source}", f"{directory}/{destination}", recursive=True)
    assert (list_files(fs, directory), list_versions()) == (expected, versions)


def test_move_of_two_files_to_one_name_is_refused(fs, directory):
    create_files(fs, directory, ["a/x", "b/x"])
    with pytest.raises(FileExistsError):
        fs.mv(f"{directory}/*/x", f"{directory}/c/")
    assert list_files(fs, directory) == ["a/x", "b/x"]


def test_removal_follows_patterns_and_depth(fs, directory):
    create_files(fs, directory, ["a/b/c", "a/d", "e.tmp", "f"])
    fs.rm(f"{directory}/*.tmp")
    fs.rm(f"{directory}/a", recursive=True, maxdepth=1)
    assert list_files(fs, directory) == ["a/b/c", "f"]
    fs.rm(f"{directory}/**", recursive=True)
    assert list_files(fs, directory) == []


@pytest.mark.parametrize(
    ("expected", "call"),
    [
        (errno.ENOENT, lambda fs, it: fs.open(f"{it}/absent")),
        (errno.ENOENT, lambda fs, it: fs.ls(f"{it}/absent")),
        (errno.ENOENT, lambda fs, it: fs.rm(f"{it}/absent", recursive=True)),
        (errno.ENOENT, lambda fs, it: fs.cat_file("absent/file")),
        (errno.ENOENT, lambda fs, it: fs.open("absent/file", "wb")),
        (errno.ENOENT, lambda fs, it: fs.mkdir(f"{it}/a/b", create_parents=False)),
        (errno.EISDIR, lambda fs, it: fs.cat_file(it)),
        (errno.EISDIR, lambda fs, it: fs.open(it, "wb")),
        (errno.ENOTDIR, lambda fs, it: fs.pipe_file(f"{it}/file/child", b"")),
        (errno.EEXIST, lambda fs, it: fs.mkdir(it)),
        (errno.EEXIST, lambda fs, it: fs.makedirs(it)),
        (errno.ENOTEMPTY, lambda fs, it: fs.rmdir(it)),
        (errno.ENOTEMPTY, lambda fs, it: fs.rm(it)),
        (errno.EXDEV, lambda fs, it: fs.mv(f"{it}/file", "other/file")),
        (errno.ENAMETOOLONG, lambda fs, it: fs.info(f"{it}/{'n' * 300}")),
        (errno.EINVAL, lambda fs, it: fs.info(f"{it}/../file")),
    ],
)
def test_errors_have_the_usual_number_and_class(fs, directory, path, expected, call):
    fs.pipe_file(path, b"content")
    with pytest.raises(OSError) as failure:
        call(fs, directory)
    assert (failure.value.errno, failure.type) == (expected, type(OSError(expected, "")))
    assert fs.cat_file(path) == b"content"


def test_user_gets_permission_errors(cluster, fs, path, tmp_path):
    credential = tmp_path / "user.pem"
    cluster.run("credential", "create", "--role=user", "--name=analyst", "--output", credential)
    cluster.run("volume", "grant", "data", "analyst", "--access=read")
    fs.pipe_file(path, b"content")
    user_fs = fsspec.filesystem("heronfs", credential=credential)
    assert user_fs.cat_file(path) == b"content"
    for call in [user_fs.touch, user_fs.rm, lambda _: user_fs.exists("other/file")]:
        with pytest.raises(PermissionError):
            call(path)


def test_close_reports_a_full_quota(cluster, fs):
    cluster.run("volume", "create", "limited")
    cluster.run("volume", "quota", "limited", "1KiB")
    with pytest.raises(OSError) as failure, fs.open("limited/file", "wb") as file:
        file.write(bytes(100_000))
    assert (failure.value.errno, fs.ls("limited")) == (errno.EDQUOT, [])


def test_outage_is_never_reported_as_an_absent_path(cluster, directory, path, tmp_path):
    fs = fsspec.filesystem("heronfs", timeout=0.3)
    calls = [fs.exists, fs.isfile, fs.isdir, fs.find, fs.du, fs.cat, fs.open, fs.touch]
    calls += [lambda it: list(fs.walk(it)), lambda it: fs.glob(f"{it}/*")]
    calls += [lambda it: fs.find(it, maxdepth=1)]
    calls += [lambda it: fs.get(it, str(tmp_path), recursive=True)]
    calls += [lambda it: fs.get_mapper(it).get("key"), lambda it: "key" in fs.get_mapper(it)]
    with pause_processes(cluster.list_peer_process_ids()):
        for call in calls:
            with pytest.raises(heronfs.UnavailableError) as failure:
                call(directory)
    copy = pickle.loads(pickle.dumps(failure.value))
    assert (type(copy), copy.errno) == (heronfs.UnavailableError, errno.EIO)


def test_option_overrides_the_environment_which_overrides_the_file(monkeypatch, tmp_path):
    credential, seeds = os.environ["HERONFS_CREDENTIAL"], os.environ["HERONFS_SEEDS"].split(",")
    (tmp_path / "heronfs").mkdir()
    (tmp_path / "heronfs/user.pem").symlink_to(credential)
    (tmp_path / "heronfs/config.toml").write_text(f"credential = 'user.pem'\nseeds = {seeds}")
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    for name in ["HERONFS_CONFIG", "HERONFS_CREDENTIAL", "HERONFS_SEEDS"]:
        monkeypatch.delenv(name)
    assert fsspec.filesystem("heronfs", zone="file").isdir("data")
    monkeypatch.setenv("HERONFS_CREDENTIAL", str(tmp_path / "absent.pem"))
    with pytest.raises(heronfs.ConfigurationError, match=r"absent\.pem"):
        fsspec.filesystem("heronfs", zone="environment").isdir("data")
    assert fsspec.filesystem("heronfs", credential=credential, no_share=True).isdir("data")


@pytest.mark.parametrize("options", [{"timeout": "soon"}, {"seeds": ["host"]}, {"config": "/"}])
def test_invalid_option_is_named(options):
    with pytest.raises(heronfs.ConfigurationError, match=r"soon|HOST:PORT|cannot read /"):
        fsspec.filesystem("heronfs", **options).ls("data")
