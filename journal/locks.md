# File locks between hosts

**Problem.** The mount left `flock` and `fcntl` to the kernel, which granted them for one mount only. With two mounts that each ran
`flock counter.lock sh -c 'n=$(cat counter); echo $((n+1)) > counter'` 100 times, every command exited 0 and the counter was 102.
Options marked as not built were only reasoned about.

## What the index knows

| option | result |
|---|---|
| Every owner and byte range (not built) | Exact between hosts. Each of SQLite's `fcntl` calls would be a Raft commit, and the state would grow with the ranges. |
| Name reservations with a mode (not built) | Each reservation is renewed by itself, with a stored outcome: 4,000 hosts with 100 open files would send 40,000 a second. They also need write access, expire by a clock that one command advances by up to 2 minutes, and must outlast their timeout by 7 days. Locks share only the `Maintain` command with them. |
| Shared locks that the index does not record (not built) | Free for HDF5, but a granted `LOCK_SH` would not exclude a writer. |
| **One mode for each node and mount, owned by one session for each mount** | Chosen. One renewal covers all of a mount's locks. |

Whole-file locks make two holders of read locks that both want to write wait for each other, which is how every SQLite write starts.
The mode `Upgrading` lets the first one wait and fails the second. With a WAL database open on one mount, a second mount read the right rows
and its insert got `database is locked`.

The group's clock follows the leader's wall clock by up to 2 minutes a command, so a leader with a fast clock would have ended every
session at once. `RequireLock` would still protect the locked file, but not `counter`. Sessions therefore count ticks.

## What the kernel does

Read in `fs/fuse/file.c`, `fs/fuse/dev.c` and `fs/locks.c` of Linux 6.12, and in fuser 0.23.

| fact | consequence |
|---|---|
| `locks_remove_posix` returns early if the kernel itself has no lock, so no unlock is sent for a `close`. | The flush ends POSIX locks, and the release ends OFD locks. |
| `FOPEN_NOFLUSH`, which read-only handles have, suppresses that flush. | A flush for every reader (not built) would add a request to each `close` and block it on a paused daemon. Only files that already have an `fcntl` lock get one. In the remaining case a lock lasts longer than on a local file system. |
| An OFD request looks like a POSIX one. | OFD locks take part in deadlock detection. |
| `EINTR` becomes `ERESTARTSYS`. | Any signal can interrupt a wait, but the lock must then not be granted. |
| Directories have no `lock` and `flock` operations. | Their locks stay local. |
| A release is a background request. | With 20 busy loops on 10 cores, `close(a); flock(b, LOCK_EX \| LOCK_NB)` failed 7 of 1,163 times, because the second session thread overtook the first. With the barrier in `session_threads.rs`, 0 of 1,335. A release that the kernel itself delays, behind read-ahead, can still be overtaken. |

## Following a replacement

Another client's replacement used to be a new inode, and `ESTALE` for the old one. A process that opens a file and then waits for its
lock would always get that, so a grant moves the inode.

- Locks are kept by node, because a waiter and a later opener on one mount have different inodes.
- Refusing the lock while another descriptor has read the old version (not built) would let any `cat` fail the lock. That descriptor fails instead.
- SQLite takes one POSIX lock for all connections of a process. A grant so moves every open inode of the node, and counts for the process's other descriptors.
- The watchdog drops the pages, because a thread of the daemon that blocks in an invalidation would keep a killed mount alive. Its pipe became a socket for the reply.

## What failed

- **Committing a new file as `close` does.** If another mount had created the name, the empty draft was appended to that file, and after a
  concurrent edit that detached the inode. With 9 processes on 3 mounts, 19 of 1,404 increments in the locked file failed with `ESTALE`. A lock now
  adopts the existing file without a commit, and 0 of 2,268 failed. No run lost an acknowledged increment.
- **An asynchronous release is not free.** The next open of the same file waited for it, and so paid both commits. Keeping a shared lock for 50 ms after
  a `close` removed both.

## Costs

`tests/benchmark_locks.py --rounds 7 --duration-s 1`, release builds, 6 peers on loopback, 10 cores of a guest at a load of about 25.
Measured milliseconds: the median and the range of 7 alternating runs.

| operation | local locks (828522c) | release at once | shared lock kept for 50 ms |
|---|---|---|---|
| `open` and `close`, no lock | 0.95 (0.71 to 1.40) | 0.91 (0.63 to 2.03) | 0.94 (0.86 to 1.65) |
| h5py, one file | 2.31 (1.55 to 3.34) | 6.04 (3.83 to 10.02) | 2.75 (1.92 to 4.46) |
| h5py, 100 files | 2.81 (1.64 to 5.65) | 5.83 (3.66 to 13.93) | 6.19 (5.26 to 10.46) |
| SQLite insert | 34.6 (23.2 to 49.7) | 50.4 (36.7 to 116.5) | 48.1 (35.8 to 79.8) |
| SQLite select | 1.86 (1.44 to 3.35) | 6.85 (5.70 to 10.88) | 7.41 (5.72 to 11.16) |
| SQLite insert, WAL | 10.9 (9.0 to 17.7) | 43.1 (37.2 to 56.4) | 41.8 (38.4 to 77.9) |
| SQLite select, WAL | 0.01 | 0.06 (0.04 to 0.07) | 0.05 (0.05 to 0.06) |

An explicit unlock is not delayed, so that its commit error reaches the caller. Keeping exclusive locks too (not built) would remove most
of SQLite's cost, but needs a recall by the index.

A crowd was simulated with 4,000 concurrent sessions of 40 clients in one process, against 9 real peers. In three rounds, opening the
sessions and taking shared locks on one node took 0.54, 0.63 and 0.92 s, renewing them 0.15, 0.26 and 0.29 s, and releasing them 0.26, 0.36 and 0.48 s.

## Review

A model that had not written the change reviewed it. Each defect has a test that fails without its fix.

| defect | fix |
|---|---|
| A reader got `EIO` after a pause of 30 s, and after 20 s of an index without writes. | A version that was current under the lock needs only its read lease. Without the comparison of versions, the reader would follow another holder's append. |
| Without index writes, each h5py open waited 5 s, and longer behind the retried release of the same file. | One timeout marks the volume until a probe passes through its log. |
| An idle writer lost its lock although nobody had used the file. | `RestoreLock`. |
| A reader's unlock committed the partial file of a local writer without a lock: the version sizes were 3, 1 and 5 instead of 3 and 5. | A shared lock commits only for writers that took a lock. |
| A conversion moved its holder to a version that `heronfs put` had made under the lock, without an error. | Such a holder stays outdated until it unlocks, and its mappings get no new page. |

| option for an expired exclusive lock | result |
|---|---|
| Compare only the version (not built) | The holder of an empty lock file would never learn that another host had held it. |
| Keep expired locks until a conflict (not built) | A grant would have to remove any number of expired shared locks, and dead sessions would need a second timeout. |
| **A record of the expiry under one of 65,536 keys** | Chosen. A grant costs one more read, and a collision only refuses a restoration. |

The restoration is in `NodeLock`, because a commit has the inode's content locked and cannot take the mount's mutex of the index lock.
Granting shared locks from a query during an outage (not built) would keep SQLite queries working, but such a lock would exclude no writer.

The trial ran 6 processes for each row on 3 mounts and 7 peers. It killed the index leader, cut one mount off with `nft` for 42 s, and then paused
it for 40 s while another was killed. An h5py reader, an h5py writer and a WAL connection on the first mount continued after each fault.

| counter | acknowledged increments, all distinct | final value |
|---|---|---|
| In the file, `flock` | 2,849 | 2,849 |
| In the file, `fcntl` | 2,077 | 2,078: one failed call had committed |
| Python `filelock` | 1,524 | 1,524 |
| A lock file that its holder unlinks or renames | 1,496 | 1,496 |
| SQLite, with `integrity_check` | 754 | 754 |

`h5py.File(path, "w")` truncates before it locks, so it empties a file that another process has open and then fails. It does so on a local disk too.

## The audit of locks

`python3 -m audit locks` ran for 20 minutes on 3 and on 9 peers, with debug builds on 4 cores of a guest at a load of about 350. Ten counters, four of them
SQLite databases, were incremented from three mounts. One mount had an uplink of 10 Mbit/s. Mounts were paused, cut off and killed, and peers
killed, for up to 40 s. No update was lost. A run of 12 s on 9e1822f lost increments of the counter that is rewritten under a lock file.

| peers | faults | acknowledged increments | killed jobs |
|---|---|---|---|
| 3 | 33 | 4,261 | 1,383 |
| 9 | 40 | 3,454 | 1,231 |

## A lock after an unlocked read

HDF5 and gdbm call `open`, `fstat` and `flock(LOCK_NB)`, and rely on that length. DuckDB reads its header, opens the file again and calls `F_SETLK`. The race is
their own, but a mount's lock takes milliseconds. With a retry of 250 ms for a conflict, jobs on two mounts lost 298 of 600 datasets, 117 of 320 keys and a quarter of the rows.

| option | result |
|---|---|
| Compare the length if the lock follows the `open` within 2 ms, and retry no exclusive `fcntl` lock (0.2.0) | At a load of 300, 1 of 600 datasets and 1 of 66 rows were still lost, and 0 to 8 keys in each of 7 runs. |
| A recallable write delegation (not built) | It gives the semantics of a local disk, where a delayed lock loses the same update. It adds a commit to each `open` for writing. |
| Refuse after any new version (prototype) | A program on one host would get `EAGAIN` after a local edit or a `chmod`. |
| **Refuse once if another client has changed the content since the process could first see it** | Chosen. It needs no request. A process that has waited for the other host on purpose gets one false `EAGAIN`. |

The earlier read-only `open` counts for 5 minutes, and for 65,536 files. Descriptors that only append are exempt, so `flock -n` on a shared log works. So is SQLite, which starts with a
shared lock. A blocking lock is not protected, as on a local disk. Refusing until the process opens the file again would starve a loop that retries on one descriptor.

## Without the caller's system call

`/proc/TID/syscall` told a POSIX lock from an OFD lock, but needs the right to trace. Nothing in a request does: the owner is a keyed hash of a kernel address.

| use | now |
|---|---|
| OFD waits took no part in deadlock detection | A cycle of them gets `EDEADLK`. |
| `F_OFD_SETLK` retried another mount's exclusive lock | It fails at once, like `F_SETLK`. Retrying both would add 250 ms to each attempt of SQLite's busy handler. |
| The `close` of an older read-only descriptor, as `/proc` showed it, ended POSIX locks | They last longer. Ending an OFD lock by mistake would lose updates, and a flush for every reader would block each exit on a paused daemon. |

A cached read names no lock owner either. An `fcntl` lock therefore covers the descriptors that its process has opened, which SQLite needs, also if it is an OFD lock.

A lookup no longer moves an inode whose handles look like idle SQLite connections, because one of them can have a mapping. Such a connection in WAL mode then has another inode than
a later one, and gets "database is locked" while that is open.

## A process that relies on another's lock

The release commits the files of the holder and its descendants. [A sibling](bugs/sibling-file-outlasts-release.md) sends the same requests as an unrelated job, whose partial output a
commit would publish. A lazy release (not built), which keeps the index lock and commits all drafts only when another mount asks, has the same fault under contention. It also needs a
recall, and keeps idle locks for 30 s after a power-off. NFS commits only the locked file. [`put` and S3](bugs/lock-ignored-by-other-clients.md) ignore advisory locks as `cp` does.
