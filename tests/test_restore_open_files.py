"""`restore -r` of a time at which a file was open."""

import fcntl
import time
from datetime import UTC, datetime

from local_cluster import wait_until


def test_restore_keeps_a_renamed_file_whose_earlier_content_is_not_retained(
    cluster, directory, prefix
):
    tree = f"/data/{prefix}"
    for name in ["lock", "log"]:
        directory.write_remote(name, b"")
    with open(directory / "lock", "r+b") as lock, open(directory / "log", "ab", 0) as log:

        def commit_implicitly():
            fcntl.flock(lock, fcntl.LOCK_EX)
            log.write(b"line\n")
            fcntl.flock(lock, fcntl.LOCK_UN)
            wait_until(lambda: cluster.get_entry(f"{tree}/log")["size"] == log.tell(), "the commit")

        commit_implicitly()
        # The clock of the index can differ slightly from that of this process.
        time.sleep(1)
        open_time = datetime.now(UTC).isoformat()
        time.sleep(1)
        commit_implicitly()
    cluster.run("mv", f"{tree}/log", f"{tree}/log.1")

    result = cluster.run("restore", "-r", tree, "--at", open_time, "--delete", check=False)
    assert b"that content is not retained" in result.stderr
    assert cluster.run("ls", tree).stdout.split() == [b"lock", b"log.1"]
