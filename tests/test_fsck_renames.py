"""`fsck` succeeds only if it has checked the files that were in its tree throughout."""

import json

import pytest

from local_cluster import TIMEOUT_S

# The tests change its retention.
VOLUME = "fsck-renames"
DIRECTORY_COUNT = 40
FILES_PER_DIRECTORY = 1000


@pytest.fixture(scope="module")
def tree(cluster, tmp_path_factory):
    """It has more files than `fsck` lists ahead of its output."""
    source = tmp_path_factory.mktemp("source")
    for directory in (source / f"{index:02}" for index in range(DIRECTORY_COUNT)):
        directory.mkdir()
        for index in range(FILES_PER_DIRECTORY):
            (directory / str(index)).touch()
    cluster.run("volume", "create", VOLUME)
    cluster.run("put", "-r", source, f"/{VOLUME}/tree")
    return f"/{VOLUME}/tree"


@pytest.mark.parametrize("suffix", ["", "/38"], ids=["root", "subdirectory"])
def test_rename_during_fsck_hides_no_file(cluster, tree, suffix):
    path = tree + suffix
    with cluster.start("fsck", tree, "--all", "--json") as process:
        # The command blocks on its full pipe until the rename is acknowledged.
        lines = [process.stdout.readline()]
        cluster.run("mv", path, f"{path}-renamed")
        lines += process.stdout.readlines()
        exit_code = process.wait(TIMEOUT_S)
    cluster.run("mv", f"{path}-renamed", path)
    totals = json.loads(lines[-1])
    assert (exit_code, totals["file_count"]) == (0, DIRECTORY_COUNT * FILES_PER_DIRECTORY)


@pytest.mark.parametrize("retention", ["1h", "0s"])
def test_move_across_the_listing_hides_and_repeats_no_file(cluster, tree, retention):
    cluster.run("volume", "retention", VOLUME, retention)
    cluster.run("mv", f"{tree}/38", f"{tree}/39/directory")
    moves = {"39/directory": "00/directory", "39/999": "00/file", "00/0": "37/file"}
    with cluster.start("fsck", tree, "--all", "--json") as process:
        lines = [process.stdout.readline() for _ in range(FILES_PER_DIRECTORY)]
        for source, destination in moves.items():
            cluster.run("mv", f"{tree}/{source}", f"{tree}/{destination}")
        lines += process.stdout.readlines()
        exit_code = process.wait(TIMEOUT_S)
    for source, destination in moves.items():
        cluster.run("mv", f"{tree}/{destination}", f"{tree}/{source}")
    cluster.run("mv", f"{tree}/39/directory", f"{tree}/38")
    totals = json.loads(lines[-1])
    assert (exit_code, totals["file_count"]) == (0, DIRECTORY_COUNT * FILES_PER_DIRECTORY)


def test_rename_of_a_new_directory_adds_only_the_older_entries_in_it(cluster, tree):
    """A listing of each such directory would never end beside jobs that publish their results."""
    cluster.run("volume", "retention", VOLUME, "1h")
    cluster.run("mv", f"{tree}/38", f"{tree}/39/directory")
    moves = {"39/directory": "directory", "39/999": "file"}
    with cluster.start("fsck", tree, "--all", "--json") as process:
        lines = [process.stdout.readline() for _ in range(FILES_PER_DIRECTORY)]
        cluster.run("cp", f"{tree}/00/0", f"{tree}/temporary/new")
        for source, name in moves.items():
            cluster.run("mv", f"{tree}/{source}", f"{tree}/temporary/{name}")
        cluster.run("mv", f"{tree}/temporary", f"{tree}/result")
        lines += process.stdout.readlines()
        exit_code = process.wait(TIMEOUT_S)
    cluster.run("mv", f"{tree}/result/directory", f"{tree}/38")
    cluster.run("mv", f"{tree}/result/file", f"{tree}/39/999")
    cluster.run("rm", "-r", f"{tree}/result")
    totals = json.loads(lines[-1])
    assert (exit_code, totals["file_count"]) == (0, DIRECTORY_COUNT * FILES_PER_DIRECTORY)
