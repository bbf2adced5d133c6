# Every read and write through the page cache

**Problem.** Release 0.2.0 used direct I/O for writers and for the first pass over a file. That lost data in two ways, without an error.

- A direct read pins its destination. If that is a mapping of a file on a mount, any invalidation detaches the page, and the bytes reach no file.
  The daemon worked around it through `/proc/TID/syscall` and `/proc/TID/mem`. Ubuntu denies both by default, so there the loss remained.
- io_uring does not advance the position of a direct descriptor, so writes at offset -1 replaced each other.

Five other rules read the caller's system call too, and each had a second path that few tests took.

## What the kernel does

From `fs/fuse/file.c` of two snapshots of Linux, the later from about 6.17, and from a patch on the mailing list. The measurements are from 7.3.

| fact | consequence |
|---|---|
| With `FUSE_AUTO_INVAL_DATA`, `read` asks for invalid attributes first, and names its handle. | The daemon can still fail one descriptor's reads. Only the reply to that request may be cached, so that the first `read` of a descriptor shows. |
| Mappings, `sendfile` and `splice` ask only for missing pages. | The daemon cannot tell which descriptor uses a cached page. |
| A write is copied into the pages before its request is sent. | Its pages are wrong if the daemon refuses or moves it, or has served one of them since the copy. |
| A partly written page that was not valid stays locked until the reply, and ends the request. Newer kernels also keep the old last page locked. | A write must not wait for an invalidation of that page, and an append can arrive in two requests. |
| Recent kernels also end a request at a page of the source that is not resident (observed). | No rule recognizes every first part. |
| A cached write names its thread, but no lock owner. A synchronous one is followed by an `fsync`. | `close` matches writers by process, and `O_SYNC` commits once for each call. |
| Without `FUSE_ASYNC_DIO`, a short direct read continues through the page cache (observed; `generic_file_read_iter`). | An empty reply turns `O_DIRECT` into a cached read. |
| A failed read-ahead is repeated for one page. | The repeat gets 2 s, or an outage would take twice the timeout. |

## Options

| option | result |
|---|---|
| Cache only read-only descriptors | Leaves both losses for `O_RDWR` and `O_DIRECT`, and needs the tracing for them. |
| `FUSE_EXPLICIT_INVAL_DATA` (not built) | `read` no longer names its handle, so every idle descriptor from before a remote change would fail the holder of a lock, as SQLite's did in a prototype. |
| Passthrough (not built) | Needs root and the whole file on a local disk, and no request could end a lease. |
| Keep `O_RDWR \| O_APPEND` direct (not built) | Keeps both losses for its reads. `fcntl` can set `O_APPEND` on any descriptor, so cached appends must work anyway. |
| Cache every append too (not built) | One path, and no zeros beside a local append. But the atomicity of every `>> log` would rest on a timer instead of on one request. |
| **Cache all but `O_WRONLY \| O_APPEND` without `O_SYNC`** | Chosen. |

### A lock holder beside an outdated descriptor

A grant moves an inode to the current version. Its holder needs pages, and a descriptor that has read the old version and takes no lock must not get them.

| rule | result |
|---|---|
| Exempt descriptors that have read SQLite's header (0.2.0) | A mapping showed a newer version than its descriptor had read. |
| Serve none beside one that is mapped, or has loaded a page without a `read` | Built, and wrong. The other descriptor could start a mapping or `sendfile` under the holder's lock. A `sendfile` loop over cached pages returned both versions. In 8 minutes of `audit locks`, 38 of 290 jobs got `ESTALE`. |
| Drop each page just after the holder's `read` (not built) | Shortens the race to microseconds, and does nothing for a holder with a mapping. |
| Direct reads for the holder (not built) | The choice is made at the `open`, before the lock, and brings back both losses above. |
| A kernel inode for each descriptor (not built) | Shared mappings of two processes would no longer see each other's stores, which breaks SQLite's WAL index, LMDB and `numpy.memmap` silently. |
| **Serve no page beside any such descriptor, except an unused SQLite connection** | Chosen. It is the only rule that never mixes versions. |

**Linux permits no rule under which both descriptors work.** From `fs/fuse/file.c` and `mm/filemap.c`:

1. An open file keeps its inode and its `FOPEN_*` flags. Any two readable descriptors of one version may later map it, so they must get the same inode, and so the same pages.
2. `fuse_cache_read_iter` calls `fuse_update_attributes`, and then `generic_file_read_iter`. The holder's `read` therefore needs the page in that cache, and up to date.
3. `fuse_file_mmap` sends no request, and its faults are `filemap_fault` and `filemap_map_pages`. `fuse_splice_read` is `filemap_splice_read`, which gets its pages from
   `filemap_get_pages`, as `read` does. It takes no lock that `read` does not take, so no state of a page or an inode admits one and stops the other.

So whenever the holder can read a page, the other descriptor can send it. For the same reason, a descriptor that has sent no request may have sent any page that was cached since its `open`.
The holder fails, because a paused `less` and a `sendfile` loop look the same. A holder that opens the file again gets a new inode, and works.

SQLite cannot open its database again, and reads the header at the `open`, without a lock. A descriptor counts as a connection if it has `O_NOFOLLOW` without `O_NONBLOCK`, has
called `read` once, over 500 ms ago, and its file has SQLite's header or locks. That excludes `tar`, `cp`, and the case that refuted the rule of 0.2.0.

A descriptor that has taken a lock before is trusted to take one again. Otherwise no two processes of one mount could share a file with another host.
That was tried: without this exemption, 11 of the 94 tests of locks and SQLite failed, among them all 6 counters in a locked file and the transactions of two mounts.
So the mapping or `sendfile` of a former holder, which uses no lock, can get the pages of a later one.

### What replaced the tracing

| use | now | cost |
|---|---|---|
| The destination of a read | No read pins it. | The rates below. |
| `RWF_NOAPPEND` | An offset is refused if it is none of the lengths that the kernel can have, and the watchdog's `statx` shows another one. | An offset that equals such a former length is still appended. |
| `ftruncate`, or the kernel's truncation after a failed direct write | Not distinguished. | `ESTALE` once, if it would remove an append of another host that the caller cannot know. |
| `stat` from a listing | Removed. A name from a listing would make the kernel fail `mkdir` and `O_EXCL` by itself. | `ls -l`, below. |
| POSIX or OFD lock | [Not distinguished](locks.md#without-the-callers-system-call). | Spurious errors, no loss. |
| `rename` or another lookup of a moved directory | Not distinguished. | `ESTALE` for a listing just after such a rename. |

The last three rows are what Ubuntu's users had before.

## Costs

Measured: development builds, 3 peers on loopback, 5 cores of a machine at a load of about 50. Each run used a new mount and an empty cache, and the two programs alternated.
The large file had 256 MiB. The new program also has the commit queue and the checks of modes.

| workload | 0.2.0 | page cache |
|---|---|---|
| Sequential 128 KiB reads, MB/s | 1,480, 1,490, 1,691 | 839, 1,101, 1,240 |
| Sequential 1 MiB reads, MB/s | 1,876, 1,788, 1,701 | 1,281, 1,387, 1,299 |
| Random 4 KiB reads a second | 1,183, 1,282, 1,110 | 1,349, 1,069, 1,008 |
| The same with `O_RDWR` | 1,315, 1,216, 1,500 | 750, 1,028, 1,101 |
| Random 1 MiB reads a second | 421, 344, 364 | 344, 312, 296 |
| Sequential 1 MiB writes, MB/s | 399, 392, 444 | 398, 417, 416 |
| Sequential writes of 1,000 bytes, MB/s | 34, 33, 28 | 29, 24, 24 |
| Read and overwrite 100 bytes, a second | 17,037, 19,592, 13,849 | 4,962, 3,139, 4,981 |
| Extend by 100 bytes and read them, a second | 21,080, 25,113, 24,580 | 2,744, 1,213, 953 |
| Files of 4 kB read a second | 540, 467, 544 | 446, 427, 544 |
| `ls -l`, entries a second | 5,045, 5,675, 3,528 | 432, 343, 428 |

In one run of 15 s, appends beside two followers that never sleep fell from 359,152 to 7,164, because each waits for those threads.

Leads for speed, none built: the kernel reads ahead only 128 KiB. Each `read` of an `O_RDWR` descriptor makes a round trip to the watchdog, so that the kernel discards a new
modification time; that reply could repeat the old time instead. An extension of a cached last page waits 2 ms to learn that the watchdog is blocked.

## What the tests found

- `concurrent_mounts.py` failed in 6 of 8 runs: a follower lacked an acknowledged append. A commit that moves appends recorded the change before it ended the draft, and
  the follower's `getattr` sent the old length in between. Direct reads had hidden that. With both in one step, 5 of 5 runs of 60 s passed.
  This probably also caused the rare `EOPNOTSUPP` for a plain append in 0.2.0, which the check of the kernel's length now excludes.
- A wrong guess for that failure: a pending update kept the length from before a discarded draft. That is fixed too, and changed nothing in the runs.
- Plain appends got `EOPNOTSUPP` beside `O_TRUNC`, which zeroes the kernel's length twice, and after a killed writer. Both lengths now count as possible.
- With each new rule disabled, the tests of refused writes, failed drafts, split appends and outdated mappings fail.
  `test_pages_that_are_loaded_again_during_a_write_have_its_bytes` does not: it provokes the stale load, but on 7.3 the pages are then read again without a call of the watchdog. The sources that were read do not.

## What an independent test found

| fault | cause | fix |
|---|---|---|
| 54 of 585 reads returned zeros while another thread called `ftruncate` on the same descriptor. | The truncation's own handle did not count as a reader. | Every readable handle counts, and only the truncating thread is exempt from the wait. |
| One `read` returned bytes of two versions. | It had copied old pages, slept in a fault of its destination, and continued in the pages that a lock holder had loaded. | The grant waits until the threads that have begun a `read` have run. If one still sleeps for a page after 250 ms, the holder gets no pages. |
| An outdated mapping showed a page of the holder's draft. | Only page reads were refused. A write of a whole page needs none. | Such pages are dropped before the write's reply. |
| A full spool split an append. | It committed the draft between the call's two requests. | The first request frees the space for 1 MiB. |
| A lock was not refused after another host's append. | A local append had been committed behind it, and that version counted as local. | A moved append counts as a remote change. |
| A single host got `EAGAIN`. | The kernel had evicted the inode, and the next one took the mount's own version for a remote one. | Each commit advances the recorded read-only opens that were current. |

Each has a test that failed without its fix. With 0.2.0, the first four cases gave the right result or `ESTALE`. Two more regressions were found:

- An append was split if its buffer was not resident. [The kernel's lock](bugs/append-call-boundaries.md#the-end-of-a-call) has fixed that.
- A descriptor gets `ESTALE` after a moved append that only passed through a cached page. `sendfile` and mappings send no request, so nothing shows that it has not used those bytes.

No loss, wrong byte or hang appeared in these, each run once on a loaded machine:

- Four processes on two mounts for 8 s each, with every update counted: SQLite (`DELETE` and `TRUNCATE`; WAL on one mount; with and without `mmap_size`), h5py, DuckDB, gdbm and NumPy's `memmap`. Also git, `tail -f`, and fio's verification with io_uring, AIO, `O_DIRECT` and `splice`.
- Random sequences against a model, through 8 kinds of descriptors and a mapping, with io_uring, AIO, `sendfile`, truncations, and remote appends and edits.
- 12 and 16 processes that append, edit, truncate, map and lock one file on two mounts for 15 s, also with a daemon paused for 150 ms in every 450. No append got `EOPNOTSUPP`.
- Writes that fail or are short with `ENOSPC` and `EDQUOT`, beside a reader and before one.

Debian's Linux 6.1 ran under QEMU's software emulation, with the cluster inside it. The model's sequences passed there, as did the mount tests of `test_mount_cached_writes.py`,
the first 20 cases of `test_mount_asynchronous_io.py` and the first 3 of `test_mount_open_files.py`. The extension by 80 MiB passed alone in 114 s. Beside a second emulator it failed once,
after over a minute in its `close`; the error was not captured. No other test has run on 6.1.

Two apparent losses were the tools': `gdbmtool` exits 0 when its lock is refused, and fio's `mmap` engine fails with `offset_increment` on a local disk too.

## What remains, and why

| case | argument |
|---|---|
| An `O_DIRECT` read of another file system into a mapping on a mount | The mount hears nothing of the pin. `mmap` and cached writes no longer detach it, but a change of the length and the end of a lease must. |
| [Zeros for appended bytes](bugs/cached-read-returns-zero-for-append.md) | A cached write copies before it raises the length, so it has no such window. A direct or remote append has it, and now for every reader. But each `read` beside a writer names its thread first, and the raise waits for that. With a follower at `SCHED_IDLE`, 238,000 reads beside 22,000 local and remote appends returned no zero. Storing the bytes first is impossible, because a store raises the length before it copies. |
| [A `stat` that zeroes the next append](bugs/attribute-reply-zeroes-append.md) | The kernel discards attributes during a cached write, and a direct append beside a reader now raises the length itself. The `stat` must so stall from an append without readers until after an `open`, a second append and a read. |
| A writeback during a cached write that extends the same page | By the patch, kernels that write back through iomap (from 6.17) zeroed the copied bytes before the daemon read them. The daemon cannot see that. On 7.3, 5,266 such writes beside a loop of `sync_file_range` lost nothing. |
| [`sendfile` at the old end](bugs/sendfile-reports-old-end.md) | The kernel sends no request. io_uring now asks for the attributes, and is right. |
| [`..` of a hidden `O_PATH` descriptor](bugs/moved-directory-keeps-old-parent.md) | The kernel resolves it alone. Polling every cached directory would load the index after each `find`. |
