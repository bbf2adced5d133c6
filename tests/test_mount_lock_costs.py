"""Known costs of the commit of a holder's other files at each release."""

import fcntl
import json
import os

from lock_helpers import run_local_call
from test_known_issues import check_equal, expect_failure

PART_BYTES = 16 << 10
PART_COUNT = 16


@expect_failure(reason="each commit uploads the short end of the file again, and is retained")
def test_file_that_is_written_under_many_locks_is_stored_once(cluster, mount, prefix):
    cluster.run("volume", "create", prefix)
    with open(mount / prefix / "lock", "wb") as lock, open(mount / prefix / "out", "wb", 0) as out:
        for _ in range(PART_COUNT):
            fcntl.flock(lock, fcntl.LOCK_EX)
            out.write(os.urandom(PART_BYTES))
            fcntl.flock(lock, fcntl.LOCK_UN)
    records = map(json.loads, cluster.run("--json", "volume", "list").stdout.splitlines())
    [stored_bytes] = [record["stored_bytes"] for record in records if record["volume"] == prefix]
    check_equal(stored_bytes < 2 * PART_COUNT * PART_BYTES, True)


@expect_failure(reason="after the commit at a release, a write is an edit of that version")
def test_log_that_is_written_under_a_lock_survives_another_hosts_truncation(directory):
    with open(directory / "lock", "wb") as lock:
        log = os.open(directory / "log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        fcntl.flock(lock, fcntl.LOCK_EX)
        assert os.write(log, b"a") == 1
        fcntl.flock(lock, fcntl.LOCK_UN)
    directory.write_remote("log", b"")
    check_equal([run_local_call("write", log, b"b"), run_local_call("close", log)], [1, None])
