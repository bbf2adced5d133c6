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
