# The mount's file model

**Problem.** Each open was a transaction, and operations followed cached paths. An outside check lost data without any fault:
about 195 of 400 appends from two mounts, and the only copy in `sh -c 'cat a > b && rm a'` over quota. The rule of
[mount-semantics.md](mount-semantics.md) avoided intermediate versions at the price of false acknowledgements, which is the wrong
trade. Options marked as not built were only reasoned about.

## Which `close` commits

| option | result |
|---|---|
| Unless `/proc` shows a duplicate (before) | The commit moves to the shell's `dup2`, whose error the kernel discards. |
| Every flush that has writes (not built) | Each `subprocess.run` of a writing program would commit, and its child would consume the error. |
| **The flush of a process that wrote** | Chosen. Direct writes and flushes both name the descriptor table, so it needs no `/proc`. |

`/proc` is required only for a file without writes. Leaving all of those to the asynchronous release would let `touch done` exit
before other hosts can see the file. The search covers the processes that are younger than the open, not the opener's
children: the job of `sh -c 'job &'` has no living parent.

## A full spool

Before, a streamed file dropped its spooled copy. It could then not be read back, one hole stopped the upload, and a failed
commit destroyed the only copy. Now a full spool commits its largest draft. That removed a state from the draft, and permits any
write order. The cost is that a file above 16 GiB is visible in parts and has no whole-file hash.

## `O_EXCL` between hosts

| option | result |
|---|---|
| Check the name at the commit | Both opens succeed. git's lock protocol on two mounts lost 13 of 141 updates. |
| Commit an empty file at each `open` (not built) | `cp` and `tar` pass `O_EXCL`, and would publish empty files. |
| The same, only for `NAME.lock` | git lost 0 of 93. A lock of any other name still excluded nobody. |
| **An invisible reservation in the index** (a03a011) | Chosen. It costs each `O_EXCL` open one Raft commit, and a dead mount blocks the name for 60 s. |

## Cached pages

| option | result |
|---|---|
| Direct I/O only (before) | `sendfile` and mappings use the page cache anyway. Each `mmap` of a direct descriptor drops all pages: a scan of 200 MiB took 322 ms after an unrelated open. |
| The page cache for every reader (not built) | A cold pass would be split into 128 KiB requests and copied twice, and the kernel's read-ahead would fetch beyond shuffled records. |
| **Direct for the first pass, then the page cache** | Chosen. The same scan takes 2.9 ms (measured, loaded machine). |

An invalidation waits for each locked page, in order. With a paused daemon, one pending page fault would so keep all later pages
readable. The watchdog therefore repeats a slow invalidation on 8 parts of its range. It has a clone of `/dev/fuse`, not a
duplicate: its blocked thread would otherwise keep the requests of a killed daemon alive forever.

## What failed

- **Stable inode numbers brought back the double rename.** The kernel completes a rename between two names of one inode by
  itself, so two mounts both "claimed" a file. The first alias compared a lookup with the thread's previous one, and
  `test_only_one_of_two_mounts_renames_a_file` still failed: the kernel looks the destination up twice, and the other mount's
  rename fell between the two. It now compares with the last lookup of another name.
- **Node identities made the cached directory names harmful.** For 1 s after `mv current archived; mkdir current`, a path would
  reach the archived directory. No caching costs a quorum read for each path component, so the last lookup verifies the path in
  the same query, and restarts the system call on a mismatch.
- **A lookup can see this mount's commit before the commit's reply arrives.** That was why a held `flock` stopped excluding: the
  unknown version got a new inode. A lookup now waits for the inode's commit before it compares versions.
- **A lock owner does not identify a process.** It is a hash of the descriptor table's address, which the kernel reuses. In
  `{ /bin/echo a; echo b; /bin/true; echo c; } > file`, the exit of `true` could so commit an extra version. The mount now also
  compares the process IDs, where `/proc` has both. Forgetting the writers at each commit (not built) would need no `/proc`, but a
  writer's `close` after its `fsync` would then leave the writes of other processes uncommitted.
- **A later edit cleared the error of a failed append,** which `fsync` had not yet reported. Only a replacement clears it now (a8071b8).
- **One restart for each renamed directory was too few.** A thread that lost a second race for the same directory let the kernel
  complete its rename. The restart is now remembered with the new name (a8071b8).
- **Shared chunks can disappear between the plan and the commit.** At retention 0, an append that lost a race waited its whole timeout
  for copies of the reclaimed base, and failed with `EIO`. The commit now gives up after 3 s and is planned again (0ee40a0). That loop
  first had no end; it now stops at the timeout (2290d73).

## Costs

`benchmark-mount --file-mib 256`, release builds, two alternating runs on a loaded machine: 4 KiB random writes fell from 9,524 and
10,084 a second to 1,424 and 2,264. An edit now uploads the rest of each partly overwritten block, which is 16 times the bytes, so
that no reader can fetch what was overwritten. A background commit after the `close` could do that instead (not built), but a
crash before it would leave those bytes readable.
