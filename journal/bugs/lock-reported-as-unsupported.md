# Locks that did not exclude, or reported the wrong error

- **Found by** models that checked the locks, and recorded as limits.

| symptom | cause | fix | test |
|---|---|---|---|
| In an outage, HDF5 read a file without a lock. | `flock(LOCK_SH \| LOCK_NB)` returned `ENOSYS` on purpose, which HDF5 ignores. | `ENOLCK`. HDF5 then fails during an outage, unless its locking is disabled. | `test_index_without_writes_grants_no_lock_and_reports_enolck` |
| SQLite called a database malformed after its lock was lost. | It reports `EIO` from a read as corruption. | Such reads get `ESTALE`. | `test_killed_and_paused_mounts_lose_their_locks` |
| A mount that locked a file again at once starved other mounts. | A waiter polls, and the file was free for one round trip. | After 2 s a waiter locks a marker, and blocking requests of other mounts then sleep for one poll interval. Each costs one more query. | `test_mount_that_locks_again_at_once_does_not_starve_another` |
| `close(a); flock(b, LOCK_EX \| LOCK_NB)` was refused. | The kernel sends the release after the handle's read-ahead. | A conflict waits for the page reads of the conflicting handle. | `test_read_ahead_does_not_make_a_closed_descriptor_refuse_a_lock` |

## Not fixed

Each has a test that is expected to fail, in `test_mount_lock_scope.py` or `test_mount_lock_waits.py`.

| symptom | why |
|---|---|
| A lock on a directory is granted on two hosts. | `fuse_dir_operations` in `fs/fuse/dir.c` has neither `lock` nor `flock`, so the kernel grants it alone. The daemon can neither share nor refuse it. |
| A cycle of OFD locks in one mount gets `EDEADLK`. | The request is the same as for a POSIX lock. Without the detection, POSIX cycles would hang. |
| A cycle between mounts gets no `EDEADLK`, and ranges do not count between mounts. | The index would need every owner, range and wait, and each `fcntl` call would be a commit. Not built. |
| POSIX locks outlast the `close` of an earlier read-only descriptor. | It needs a flush for every reader. Each `exec` by a process with an open file would then block on a paused daemon. Not built: the lock only lasts longer. |

A blocking request still waits through an outage of the index. An error would end jobs that only have to wait, and a signal or `flock --timeout` ends the wait.
