# The inode as a state machine

**Problem.** The rules of an inode were spread over 32 files of `impl FileSystem`. Each could change any of its 25 public fields, a handle had 10 flags,
six locks had an order that nothing checked, and 15 files read `/proc`. No rule could be tested without a kernel, and the next work adds leases.

## Options

| option | result |
|---|---|
| A task for each inode, with requests as messages (not built) | A page read or a writeback must be answered while a commit or an invalidation waits for it, so each of about 30 waits would become a state. A request also runs on the thread that read it, and a message would add a thread switch. |
| One mutex for the whole mount (not built) | No lock order, but unrelated files would wait for each other's steps. |
| **Synchronous steps with private fields, driven by one async function for each request** | Chosen. The waits stay in straight code, and the decisions need no I/O. |

The owner sets the time at each step, so no transition has a clock parameter. The state is a leaf: debug builds panic if the inode table, the lock table or another state is locked under it.
Changes of the version used to take up to four steps, between which a `getattr` could run. `change_inode` makes each one step.

The crate did not become smaller: 15,594 lines before, 15,904 with the fix of split appends, and 16,385 afterwards, plus 577 for the model. `operations/` shrank, but each field that it had
assigned now needs a named transition. The rules between inodes, such as fences and the order of a holder's commits, are still async code that only tests with a kernel cover.

## What the model found

`inode_state/simulation.rs` runs four descriptors against a page cache, an index and another client. Each write has unique values. It models one inode and whole calls, so it finds
wrong rules, but not races inside a call. All of these were in the earlier code too:

| fault | failing runs | fix |
|---|---|---|
| A reader saw a mapping's stores, their commit failed, and it continued without them. | 124 of 100,000 | A writeback marks the readers, as a write does. |
| The same after a refused writeback. | Seen in a trace | Its pages are dropped, and the readers fail. |
| A stale descriptor got the whole pages of a later write through `sendfile`. | 50 of 100,000 | Those are dropped before the reply. |
| The refused write of an outdated descriptor replaced a store in its page, and the mapping's `close` succeeded. | 2 of 100,000 | The writeback of those bytes fails the mapping. |
| A failed mapping shared an inode with a new one, and the kernel writes both back through one handle. | Seen in a trace | A lookup returns a new inode. |

Writing the invariant showed one more: a descriptor that was stale after a moved append got a new reader's pages. It now counts as an outdated one does.
Afterwards 1,000,000 runs passed, and 600,000 in which each run omits some kinds of calls. The test fails for 13 of 15 rules that were disabled in turn. The two others are the fixes of the
second and the last row. `test_mount_cached_writes.py` has a test for each, which fails without it.

Failing every mapping after any refused write was tried first. It broke the test in which a program continues after `RWF_NOAPPEND`.

## The loud errors

| case | result |
|---|---|
| An idle SQLite connection in WAL mode got another inode than the next one. | Fixed. A lookup moves an inode whose handles are all idle connections. |
| A holder gets `ESTALE` beside an outdated descriptor. | Stays: [Linux permits nothing else](page-cache.md#a-lock-holder-beside-an-outdated-descriptor). |
| A reader gets `ESTALE` after a moved append that only passed through its cached page. | Stays. Dropping that page before the write's reply would prove that nobody has used it, but newer kernels keep it locked until the reply, and then raise the length at once. Not built. |

## `/proc`

| use | now |
|---|---|
| Whether an outdated descriptor is mapped, or within a `read` | Deleted. Each counts as mapped. |
| Whether the caller of `ftruncate` has `O_DIRECT` | Deleted. A truncation that would remove an unseen append gets `ESTALE` once. |
| A holder's descriptor, through which the watchdog lowered the length | Deleted. The watchdog opens the file itself, and otherwise the lock gets `ENOLCK`. |
| Duplicates, ancestry, sessions, the progress of threads, working directories | Kept, because each prevents a silent loss or a wrong answer. |

The daemon's own threads were looked up by their ID in its PID namespace, although `/proc` can belong to an outer one. They now use `/proc/thread-self`.

With a daemon in a PID namespace of its own, 158 of the 172 tests of semantics, conflicts, locks and one host pass. In 11, a child's `close` commits early, because a cached write then names
neither a thread nor a lock owner. Two need the caller's process ID, and one expects a renamed file to keep its inode. Ten cases that pass now run that way in CI.

## Leases

The client's table replaces the renewal batches, the batches of the mount's two polls, the directory lease in the inode table, and the caches of volume usage and free space.

| option | result |
|---|---|
| Files read their lease from the table (not built) | An answer to one file would end the lease of another early, so a reader of a replaced file would fail after 1 s instead of 4 to 9. Capabilities would also need a renewal of their own. |
| **A file keeps its lease, and renews it through the table** | Chosen. An answer of up to 1 s ago serves every file of that version, and the poll. |

[Directory leases with recall](directory-leases.md) joined this table later.

## What an independent test found

Five appenders and three processes that call `stat`, `fsync`, `flock`, `chmod`, `rename` and `sync MOUNTPOINT` shared a log on two mounts. 3 of 10 runs stalled for 7 s or more.

| fault | cause | fix |
|---|---|---|
| `sync MOUNTPOINT` took 3 s beside a writable mapping, and succeeded without its stores. A crash then lost them. | The kernel locks a directory during its `fsync`. The watchdog's names were in the root, so its lookup waited, and the writeback timed out. | The names are in a hidden directory, whose own name the kernel caches. Each `opendir` of the root looks that up. |
| `sync MOUNTPOINT` deadlocked with the commit of a release beside an appender. | The same lock, for the watchdog's proof that the append has ended. | The same. |
| A `rename` waited for the lock that it held. | It ended the append of the inode that the name had by then, not that of the inode which the kernel had locked. | It takes the inodes from its thread's lookups. |

Each has a test that failed without its fix. A descriptor of the hidden directory would also keep it cached, but would make `umount` fail.
Afterwards 6 runs of 10 s had no stall of 7 s, and no lost, repeated or split append. These found nothing, each run once on a saturated machine:

- `differential` with 120 sequences, and `concurrent_mounts.py` 3 times for 40 s, before those fixes.
- SQLite with a rollback journal, from 6 processes on two mounts beside `stat` loops, and in WAL mode with hosts that take turns beside idle connections. Also git, `tar` and h5py in turns.
- Readers of a replaced file through `pread`, `sendfile`, `splice` and a mapping after 10 s, also with the daemon or all peers paused.
- 5 kills of a daemon among appenders, each followed by a mount of the same cache directory.

WAL mode on two hosts at once, which is unsupported, gave the second host `SQLITE_IOERR_SHORT_READ` as well as `SQLITE_BUSY`. The database stayed intact.

A former lock holder can still map a holder's pages. Dropping them at the release, and serving none without a lock, would leave that for the time of the lock, and fail every
other reader of the inode outside it. Not built.
