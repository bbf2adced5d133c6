"""A known cost of the commit of a holder's other files at each release."""

import fcntl
import os

from lock_helpers import run_local_call
from test_known_issues import check_equal, expect_failure


@expect_failure(reason="after the commit at a release, a write is an edit of that version")
def test_log_that_is_written_under_a_lock_survives_another_hosts_truncation(directory):
    with open(directory / "lock", "wb") as lock:
        log = os.open(directory / "log", os.O_WRONLY | os.O_CREAT | os.O_TRUNC)
        fcntl.flock(lock, fcntl.LOCK_EX)
        assert os.write(log, b"a") == 1
        fcntl.flock(lock, fcntl.LOCK_UN)
    directory.write_remote("log", b"")
    check_equal([run_local_call("write", log, b"b"), run_local_call("close", log)], [1, None])
