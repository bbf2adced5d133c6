"""`check` and `cp -r` wait only for what an entry depends on."""

import json

from local_cluster import pause_processes, start_cluster
from test_sync import write_tree


def test_check_does_not_search_for_a_third_copy_while_a_peer_is_silent(tmp_path):
    source = tmp_path / "source"
    write_tree(source, {f"{index}": bytes([index]) * 2000 for index in range(10)})
    with start_cluster(tmp_path / "cluster", 3) as cluster:
        cluster.run("sync", source, "heronfs:/data/run")
        with pause_processes(cluster.list_peer_process_ids()[-1:]):
            result = cluster.run("check", "--log=info", source, "heronfs:/data/run")
    assert result.stdout == b"10 identical files, 0 differences, 0 failed\n"
    # That search waits for the silent peer once for each file.
    assert b"lacks copies" not in result.stderr


def test_copy_creates_each_directory_before_its_concurrent_descendants(tmp_path):
    """A directory that a descendant has created would restrict the mode of the copy to 0755."""
    source = tmp_path / "source"
    write_tree(source, {f"{index}/shared/default/file": b"1" for index in range(100)})
    for directory in [*source.glob("*"), *source.glob("*/shared")]:
        directory.chmod(0o775)
    with start_cluster(tmp_path / "cluster", 3) as cluster:
        cluster.run("put", "-r", source, "/data/source")
        cluster.run("mkdir", "/data/copy")
        cluster.run("cp", "-r", "/data/source", "/data/copy")
        source_modes, copy_modes = (
            [json.loads(line)["mode"] for line in listing.stdout.splitlines()]
            for listing in (
                cluster.run("--json", "ls", "-R", f"/data/{name}") for name in ("source", "copy")
            )
        )
    assert source_modes.count("0775") >= 200
    assert copy_modes == source_modes


def test_check_tells_a_lost_file_from_the_intact_ones_of_its_pack(tmp_path):
    source, directory = tmp_path / "source", tmp_path / "cluster"
    files = {f"{index:03}": bytes([index]) * 2000 for index in range(200)}
    write_tree(source, files | {"150": b"x" * 50_000})
    with start_cluster(directory, 3) as cluster:
        cluster.run("put", "-r", source, "/data/run")
    chunks = [it for it in directory.glob("peers/*/**/chunks/**/*") if it.is_file()]
    chunks = [it for it in chunks if it.stat().st_size >= 50_000]
    assert len(chunks) == 3
    for chunk in chunks:
        chunk.unlink()
    with start_cluster(directory, 3) as cluster:
        result = cluster.run("check", source, "heronfs:/data/run", check=False)
        assert result.stdout == b"199 identical files, 0 differences, 1 failed\n"
        assert b"150" in result.stderr
        cluster.run("put", "-r", source, "/data/run")
        cluster.run("check", source, "heronfs:/data/run")


def test_check_shares_its_lookups_among_small_files(tmp_path):
    source = tmp_path / "source"
    write_tree(source, {f"{index}": b"1" for index in range(2000)})
    with start_cluster(tmp_path / "cluster", 3) as cluster:
        cluster.run("put", "-r", source, "/data/run")
        result = cluster.run("check", "--log=heronfs_client=debug", source, "heronfs:/data/run")
    assert 0 < result.stderr.count(b"asking holders") < 1500
