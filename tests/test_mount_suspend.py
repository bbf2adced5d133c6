"""A suspend stops a program and the mount, and resumes them in any order."""

import time

from local_cluster import pause_processes
from mount_helpers import LEASE_BOUND_S, ByteReader, find_watchdog
from test_known_issues import check_equal, expect_failure


@expect_failure(
    reason="the program can run before the watchdog, and no fault can wait in a suspend"
)
def test_mapping_is_stale_at_the_first_access_after_a_suspend(cluster, directory, prefix, tmp_path):
    directory.write_remote("file", b"a")
    with (
        cluster.start_mount(tmp_path) as daemon,
        ByteReader(tmp_path / "data" / prefix / "file", "mmap") as reader,
    ):
        assert reader.read_byte() == "a"
        with pause_processes([daemon.pid, find_watchdog(daemon)]):
            directory.write_remote("file", b"b")
            time.sleep(LEASE_BOUND_S)
            # Without the page, this access waits for the daemon.
            reader.request_byte()
            time.sleep(1)
        result = reader.receive_result()
    assert result in ("a", "SIGBUS")
    check_equal(result, "SIGBUS")
