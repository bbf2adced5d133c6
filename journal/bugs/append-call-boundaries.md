# The mount cannot see the boundary and the flags of a write

- **Found by** a model that tested the mount.
- **Symptom:** a `writev` of 300 buffers with `O_APPEND` and `O_DSYNC` was split by another host's append, and `RWF_NOAPPEND` appended.
- **Cause:** a request holds at most 256 buffers or pages, does not say whether more follow, and carries the flags of the descriptor.
- **Fix:** `RWF_NOAPPEND` gets `EOPNOTSUPP`, as before Linux 6.9. For an append whose offset is not the end, the daemon reads that flag in
  `/proc/TID/syscall`. For a caller that it may not trace, an offset below a length that the kernel certainly has shows it too. Writing at that offset
  would destroy data if that bound were ever wrong.
- **Not fixed:** the split. The first request may be the whole call, so it must be committed before its reply, and the kernel sends the second only
  after that reply. `/proc` would show the call's length, but the kernel can end it early without another request, as at a bad address, and would then
  acknowledge uncommitted bytes. Refusing or shortening a full request would split the call too, and only root can raise the kernel's limit of 256.
  Without tracing, `RWF_NOAPPEND` is not recognized beyond the known end, after a truncation, or if the file had another writer at the `open`.
- **Cost:** an append that follows another host's can read `/proc` once. Not measured.
- **Tests:** `test_write_that_must_not_append_is_refused`, `test_write_that_must_not_append_is_not_appended_after_a_truncation`. Expected failures:
  `test_synchronous_append_of_many_buffers_is_one_version`, `test_write_of_a_hidden_caller_that_must_not_append_is_not_appended`.
- **Since [the page cache](../page-cache.md):** A descriptor with `O_SYNC` or `O_DSYNC` commits once for each call, and `RWF_NOAPPEND` is recognized without tracing.

## The end of a call

A cached append arrives in several requests at a partly written page, at a source page that is not resident, and after 256 pages. So a request can end at any byte.
A timer held commits back for 100 ms after a request that completed a page. A stalled source, a stalled daemon or a full spool defeated it.

| option | result |
|---|---|
| The timer after every append (not built) | Starves commits, and is no more exact. |
| Compare the request's offset with the kernel's length, which rises at the end of the call (not built) | The daemon raises that length itself after a moved append. |
| Commit only the finished calls (not built) | For one thread, no request shows that the previous call has finished. |
| **A request whose caller holds the kernel's lock of the inode proves the end** | Chosen. If none arrives, the watchdog calls `ftruncate`, which the daemon refuses. |

Another thread's write, and a `close` or a lock request of the same thread, prove it too, so `echo >> log` needs no watchdog. Three deadlocks shaped the rest:

- The lock's holder can be waiting for the committer, as two `fsync` calls on two inodes of a node do. A waiter therefore wakes at any proof, not only at the watchdog's.
- The call can wait for a page read, and that used to commit the draft after another host's append. It now takes the base's bytes from the newer version, and leaves the commit to a task.
- The call cannot wait for its own end at `--spool-limit`. It exceeds the limit instead, and a task commits behind it.

For any other cycle, the commit fails after 4 timeouts, and the draft becomes a recovery file.

11 cases of `test_append_whose_buffer_is_not_resident_is_not_split` and `test_full_spool_does_not_split_an_append` failed with the timer.

## The remaining splits

| case | result |
|---|---|
| `O_DIRECT \| O_SYNC` | Fixed. The daemon committed each request, on the wrong assumption that only a cached write is followed by an `fsync`. `fuse_cache_write_iter` calls `generic_write_sync` for a direct write too, so only a handle with `FOPEN_DIRECT_IO` needs that commit. |
| The spool's disk fills within the call | Fixed. The rest stays in memory until the commit behind the call, and above 256 MiB the draft fails with `ENOSPC`. Failing at once was rejected: the next call of a thread looks like a continuation, so a log on a full disk would fail where a commit makes room. |
| `RWF_DSYNC` on a handle with `FOPEN_DIRECT_IO` | Open. `fuse_direct_write_iter` sends no `fsync`, so each request may be the last, and must be committed before its reply. |
| A detached or covered mount point | Open. The watchdog has no path to the inode. |

`test_append_that_fills_the_disk_is_not_split` and the `O_DIRECT` case of `test_synchronous_append_of_many_buffers_is_one_version` failed before.

| option for the open cases | result |
|---|---|
| No `FOPEN_DIRECT_IO` for any handle (built) | It ends the split of `RWF_DSYNC`. But a plain `>> log` then leaves its whole pages in the cache, and a follower gets `ESTALE` when they move behind another host's append: in 10 of 10 files with a write of 10,000 bytes, against 0 of 10. |
| The watchdog keeps a descriptor of the mount | `umount` gets `EBUSY`. If it keeps one only beside an appender, it still does just after that `close`, whose release is asynchronous. |
| `FUSE_NOTIFY_DELETE` with a wrong child, which takes the inode's lock | It needs a cached name, which it destroys, and it releases the lock before the daemon can commit. |
| Open the appender's descriptor in `/proc` | It misses hidden processes and other users, and a reused number would make the watchdog truncate another file. |
| Wait for a proof, or fail | On a lazily unmounted file system, the `close` of one writer of a shared log would block until every other has closed it too. |

The last four were not built. `test_append_on_a_covered_mount_is_not_split` is an expected failure.

## Independent test

A model that wrote none of the overflow found that `sync MOUNTPOINT` succeeded while bytes were only in memory. The checkpoint of an open draft wrote them first,
but that of a draft whose commit had started synced only its record, and an overflow always starts a commit. After a kill of the daemon, the next mount kept a recovery file without them.
That checkpoint now writes and syncs the bytes too, or fails with `ENOSPC`. Both cases of `test_sync_of_the_mount_point_does_not_succeed_with_an_append_in_memory` failed before.
