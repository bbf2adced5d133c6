# The mount's commit queue

**Problem.** In 0.2.0 a draft was an unnamed file, and a failed commit moved it to the recovery directory. Scripts showed four losses:

- `python job > result` ended in an outage and exited 0. The file never appeared.
- A line in an open log was nowhere 65 s later, after a kill of the daemon.
- A job filled a mapping after its `close`. Another host saw the job's marker, and read zeros.
- A writer with `O_TRUNC` erased another host's fsynced appends, without an error.

[The architecture page](../docs/architecture/commit-queue.md) has the result.

## What happens to a commit in an outage

| option | outcome |
|---|---|
| Block the `close` until the outage ends | Rejected. A process that is exiting takes no signal, and a crash of the daemon still loses the file. |
| Return success, and commit later | Rejected. A successful `close` is an acknowledgement. |
| Keep the draft in its inode, and retry | Rejected. A later write, rename or unlink would have to cancel or merge the retry, and the next mount has no inode, so it would need a second path. |
| Return `EIO`, and queue the draft without its inode | Chosen. One replay serves this mount, the next one and `recovery store`. Later changes wait, so nothing is merged. |

The cost of waiting is that one stuck commit, such as an edit of a file whose holders are all off, stops the mount's changes in that volume.
`recovery discard` ends that. A full cluster counts as a refusal, or the queue would hold back the `rm` that frees the space.

Reads do not wait for the whole queue, because an index of 3 with one voter off answers them for as long as it refuses writes. Only the lookup of a
queued file waits: `n=$(cat counter)` must not read the version before it.

## No `fsync` in a normal `close`

The request ID must be on the disk before the request is sent, or a later mount appends twice. A sync there would add local disk flushes to every file.
But a power cut during a `close` also ends its process, so nobody relies on that file yet. Only a kill of the daemon must be survived, and the page cache
does that. The record therefore names its boot, and is synced only when it is queued, before the `EIO`.

Rejected: one request ID that is chosen at the `close` and recorded once. The index keeps outcomes for 10 minutes on a busy volume, so a laptop that was
offline overnight would get a recovery file for a request that it never sent. For the same reason an attempt first probes the log, and a request that is
known not to be applied is erased from the record.

Measured with development builds, 5 peers on tmpfs, the spool on ext4, 4 cores of a loaded Xeon host. Each figure is the median time to create, write and
close a file of 4 KiB, of 600 files; the builds alternated every 15 files.

| build | 5 rounds, µs | median |
|---|---|---|
| 0.2.0 | 3,877; 3,952; 3,906; 3,850; 4,029 | 3,906 |
| Named spool files, no commit record; also the checks of modes | 4,089; 4,119; 4,000; 4,052; 4,116 | 4,089 |
| With the record, as merged | 4,106; 4,210; 4,025; 4,134; 4,227 | 4,134 |
| The same, with the request ID written on the runtime's worker | 4,121; 4,160; 4,036; 4,181; 4,209 | 4,160 |

The record costs about 1%, and all changes together 6%. The last row gains nothing and would let a frozen disk block a worker, so it was dropped.
The system calls alone take 154 µs, against 49 µs for an unnamed file. A sequential write of 128 MiB is unchanged: 313, 288, 327, 351 and 345 MB/s
before, and 317, 298, 342, 349 and 330 after. It is shorter than the 5 s after which a checkpoint syncs a spool.

## Whose commits

One queue for each mount point would strand the commits of a batch job whose mount point is never used again. One queue for each user would let a mount
send what a running one is sending. So any mount of the same cluster and credential name adopts the commits of *ended* daemons, and each attempt locks and
rereads the record. An exclusive adoption failed on paper: if B adopts A's commits and A restarts, A's marker overtakes them.

Everything that identifies a run is in its file names. A file that described the run would keep a mount from starting on a full disk, where it is needed to
drain the queue.

## Locks

A holder's change must precede the next grant, or never be applied. Making every such commit a recovery file would be safe, but would hit each HDF5 file
and each `flock FILE job`. The release in the index therefore waits for the queued commit, which requires the lock. A draft of a process that is unrelated to
the holder needs the lock only while that is held, as before. The output of a job beside a lock without a grant so arrives when that lock is released.

## `O_TRUNC` beside other hosts

The commit was unconditional. Making it conditional on the known version would fail one of two concurrent `echo x > file`, which 0.2.0 documents as
"the last commit is current". So the writer must tell another host's *replacement* from its *append or edit*. `Entry::extends` shows only appends to a
known version, and takes any successor of an empty file for one.

| option | outcome |
|---|---|
| Commit the truncation at the `open` | Rejected: `job > file` would destroy the old version before the job has written. |
| Create a file by `O_APPEND` in two commits | Rejected: it doubles the cost, and does not cover edits. |
| A flag in the entry | Rejected: it would work only after `upgrade finalize`. |
| No whole-file hash for an append or an edit | Chosen. Large edited files never had one. Now small ones have none either, nor has a file that was created with neither `O_TRUNC` nor `O_EXCL`. |

A writer that has only appended since its truncation commits the other host's appended bytes and then its own. Any other gets `ESTALE`.
A mount of 0.2.0 still gives its small edits and creations a hash, so those can be erased until it is restarted.

## Commits that no program asked for

Each `exec` of a child closes its copy of a descriptor, and commits the parent's mapping; each release of a lock commits the holder's other files. A job with a
`numpy.memmap` of 16 MiB so died of `SIGBUS` at a quota of 64 MiB, and 32 MiB of output beside SQLite transactions stored 105 MB. The commits must stay: a forked
worker's `close` acknowledges its stores, and the next holder must read the file. They are now marked as implicit, and the index drops such a version at its replacement.

The mount does not try to tell a child's `close` from its parent's. Every flush by a process that made no `write` is implicit, and the release of the handle
makes the last version a requested one.

## A mapping whose commit is refused

Making the marker wait is not enough if the release then fails, as at a quota: the job has exited 0, and the marker would stand beside zeros. The next change in the
file's directory therefore fails once. A failure of every later change in the volume would hit unrelated jobs for a conflict that is not theirs.

## `syncfs`

`fuse_sync_fs` in `fs/fuse/inode.c` returns 0 without a request unless `fc->sync_fs` is set. The patch "fuse: allow FUSE_SYNCFS for privileged userspace
servers" (2026) states that only virtiofs and `fuseblk` had it, because a server can stall `sync`. It adds `FUSE_HAS_SYNCFS`, in protocol 7.47, for a server that
opened `/dev/fuse` with `CAP_SYS_ADMIN`. Linux 7.3 offered root the protocol 7.46 and the flags `0x5fd73fffffb`, without that bit.

| option | outcome |
|---|---|
| `FUSE_HAS_SYNCFS` | Requested. No kernel at hand offers it, so its handler is tested only through `sync MOUNTPOINT`, an `fsync` of the root, which works for every user. |
| Mount as `fuseblk` | Rejected untried: it needs root and a block device, and users have neither. |
| Keep a page dirty, and take its writeback for a `syncfs` | Rejected untried: the kernel's periodic writeback looks the same, and a kernel that writes back from a temporary page does not wait for the reply. |

The handler syncs checkpoints and waits for the queue. It commits no open file, because any `sync` on the host would then publish every job's partial output.

The handler used to wait 3 s for the stores of mappings, like a periodic checkpoint, and then succeeded without them. It now waits for them. The watchdog cannot
deliver them if the kernel has evicted its hidden directory, because the lookup needs the lock that an `fsync` of the root holds.

| option | outcome |
|---|---|
| The watchdog keeps the directory open | Rejected untried: `umount` would get `EBUSY` just after `ls MOUNTPOINT`, whose `releasedir` is asynchronous. |
| Write back by invalidation | Rejected untried: it detaches pinned pages, and does not give a commit of appends the inode's lock. |
| **Count the directory's lookups, and fail the `fsync` once a task of the watchdog needs it** | Chosen. The lookup then proceeds, and the next call succeeds. |

Both cases of `test_sync_of_the_mount_point_does_not_succeed_without_the_stores` failed before.

## A full btrfs

An overwrite of the record's reserve needs new space there. A file that was closed in an outage was lost with its daemon, as `test_commit_is_queued_on_a_full_disk` showed.
Measured on a full image of 128 MiB:

| change | default | `FS_NOCOW_FL` on the directory |
|---|---|---|
| Overwrite 500 bytes of a reserve of 8 KiB | `ENOSPC` | Succeeds |
| Write 500 bytes to a new file | `ENOSPC` | `ENOSPC` |
| Rename, or set an extended attribute of 1,000 bytes | Succeeds | Succeeds |

The spool directory now has that flag, which costs no call for a file. Its data loses the checksums of btrfs, as on ext4. After a snapshot the first overwrite is copied
again, and ZFS, which was not at hand, always copies. An extended attribute is no substitute: it needs free metadata space, and the record of a large file exceeds its limit.

## The simulation

Each of these changes fails `closed_drafts_are_applied_once_and_in_order_and_checkpoints_are_recovered`: trusting an unsynced record in another boot, ignoring
the recorded request, and omitting the sync of the request ID, of the data, of the checkpoint, of the directory after a record, or after its removal. The last
survived until the model had refusals, since the record of an applied commit is harmless if it returns.

## Attempts to break it

These are by a model that wrote none of the queue. It checked what the clients were told against the final volume and the recovery files, with development builds on a loaded host.

| run | faults | result |
|---|---|---|
| `python3 -m audit mounts`, 12 peers, 240 s | 40 | No violation; 24 closes of the jobs got `EIO`. |
| The same after the fixes below, 150 s | 24 | No violation. In a first run of that seed the host's disk filled up, and the cluster with it: the checker reported 29 errors without a fault and 2 lost appends. Both appends were recovery files, and the next change in their directories got `EIO`. |
| Two mounts of one cache directory of 4 MiB, `--timeout 1s`, 250 s in all: a shared log, renames, markers, a counter under `flock` | 149 kills or stops, 47 outages, 49 full disks | No lost, repeated or reordered file in 8,875 successful closes and 80 with `EIO`. |
| SQLite on both, with a shared rollback journal and in WAL mode, 300 s | 11 kills or stops, 61 outages, 16 full disks | Each database was intact, and had each acknowledged transaction. The WAL processes ended early; a later run showed `SIGBUS`, as in 0.2.0. |

The random runs found no loss, and reading the code found these. Each has a test that failed.

| loss | fix | rejected |
|---|---|---|
| On a full disk a commit had no record, and the mount after a kill removed its bytes. | The writes allocate the record. It costs one more `open` and `write` for each file; that was not measured. | A reserve file for each run, which serves only a fixed number of commits. |
| An open file on a full disk never got a checkpoint. | It is committed, as at a full spool. | A second reserve for each draft: a checkpoint needs two copies. |
| A conflict at the exit of a writer, or in the queue, let the marker pass. | The failure of a mapping's release became one mechanism for all three. | Only the file's directory: markers are often elsewhere, and an unrelated job can take the one error. Every later change: it fails the `rm` that frees the quota. |
| `recovery store` appended twice: when it was repeated, beside another one, and for a commit with an unknown outcome. | It locks the file, and records and settles its request ID. The origin says whether the outcome is unknown. | |
| A power cut after an append could leave only its checkpoint, which `recovery store` appends again. The simulation did not check that. | An append with a checkpoint syncs its record. | The same for every draft: the others have a condition, and can be large. |

The session rule has a cost: after a refused job, an unrelated command in the same terminal and volume gets the one `EIO`. The tests share a session, so their fixtures take it.
A recovery file from a full disk still lacks its origin, so `recovery store` needs its destination. Expired request IDs are still only simulated.

The missing hash of the section on `O_TRUNC` took `blake3` from new files. At level 3 the field `is_edit` now carries that fact, and the absence of a hash remains the sign for earlier versions.
Before `upgrade finalize`, each commit of an edit therefore asks the root index for the level.

21 mutations of the daemon each failed the Python tests of the queue, of recovery, of implicit commits or of exited processes. Among them were: no wait of a marker or a lookup, no settling,
an unconditional replay, the adoption of another user's or a running mount's commit, no sync, and always or never implicit.
