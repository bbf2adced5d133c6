# DuckDB on two hosts lost committed rows (partly open)

- **Found by:** a model that ran DuckDB on two mounts. 9e1822f has the bug too.
- **Symptom:** A quarter of the rows were lost without an error.
- **Cause:** DuckDB reads its header, opens the file again and calls `F_SETLK`. That race is its own, but [the retry of a lock that must not
  block](nonblocking-lock-follows-commit.md) made it the usual case.
- **Fix:** `F_SETLK` does not retry an exclusive lock, because `close` releases POSIX locks before it returns.
- **Not fixed:** The commit can fall between the read and the request. With a load average of 300 on 32 cores, 1 of 66 rows was lost.
- **Cost:** `F_SETLK` fails at once where it used to wait for a short transaction on another host.
- **Test:** `test_nonblocking_lock_is_refused_if_the_holder_commits_during_the_call`.
  `test_length_from_before_a_delayed_lock_includes_earlier_writes` is expected to fail.
