"""Commands on a host whose clock differs from those of the peers."""

import pytest

from local_cluster import FAKETIME_VARIABLES


@pytest.mark.parametrize("offset", ["+2h", "-2h"])
def test_undelete_measures_a_duration_on_the_clock_of_the_index(cluster, prefix, offset):
    path = f"/data/{prefix}/file"
    cluster.run("put", "-", path, input=b"content")
    cluster.run("rm", path)
    variables = {**FAKETIME_VARIABLES, "FAKETIME": offset}
    for duration, expected_exit_code in [("0s", 3), ("1h", 0)]:
        with cluster.start("undelete", path, "--within", duration, **variables) as process:
            assert process.wait() == expected_exit_code
