"""Commands and mounts on a host whose clock differs from those of the peers."""

import time

import pytest

from local_cluster import FAKETIME_VARIABLES, wait_until


@pytest.mark.parametrize("offset", ["+2h", "-2h"])
def test_undelete_measures_a_duration_on_the_clock_of_the_index(cluster, prefix, offset):
    path = f"/data/{prefix}/file"
    cluster.run("put", "-", path, input=b"content")
    cluster.run("rm", path)
    variables = {**FAKETIME_VARIABLES, "FAKETIME": offset}
    for duration, expected_exit_code in [("0s", 3), ("1h", 0)]:
        with cluster.start("undelete", path, "--within", duration, **variables) as process:
            assert process.wait() == expected_exit_code


@pytest.mark.parametrize("offset", ["+2h", "-2h"])
def test_reader_gets_the_later_of_an_open_replacement_and_a_remote_version(
    cluster, prefix, tmp_path, offset
):
    def put_content(content):
        # The mount reads the clock of the index with the error of one request.
        time.sleep(0.5)
        cluster.run("put", "-", f"/data/{prefix}", input=content)
        time.sleep(0.5)

    path = tmp_path / "data" / prefix
    cluster.run("put", "-", f"/data/{prefix}", input=b"old")
    with cluster.start("mount", tmp_path, **FAKETIME_VARIABLES, FAKETIME=offset):
        wait_until(tmp_path.is_mount, "the mount")
        with open(path, "wb", 0) as file:
            put_content(b"remote")
            file.write(b"line")
            time.sleep(0.5)
            assert path.read_bytes() == b"line"
            put_content(b"later")
            assert path.read_bytes() == b"later"
