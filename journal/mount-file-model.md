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

## Directory names

With names cached for 1 s (b85fd0c), `cp FILE current` wrote to the archived directory after another client's `mv current archived;
mkdir current`. So did `truncate` and `chmod` of a file that was open. `cp` opens its target with `O_PATH`, for which the kernel sends
nothing but lookups, and a lookup does not say whether it is the last one. The later requests look like those of a job whose
directory was renamed, which must stay in it. So keeping a call from the wrong file needs as much as being exact does.

| option | result |
|---|---|
| Cache for 1 s, and verify the path in the next request (b85fd0c) | One query at any depth, and wrong as above. |
| Resolve the thread's remembered path in its first lookup (not built) | Not exact: after an `O_PATH` open, the next lookup can belong to a later call. |
| Fail the `O_PATH` descriptors of a renamed directory (not built) | `cp` fails with `ESTALE`, also when it was right. Requests do not name the descriptor, so it needs a scan of `/proc`. |
| Read the call from `/proc/TID/syscall` (not built) | It needs the right to `ptrace`, which Yama's default on Ubuntu denies, and keeps all of the verification. |
| The renaming client waits out a short timeout (not built) | Others see the rename before it returns. The kernel also starts a timeout only when the thread runs again. |
| A lease: the daemon keeps names for 20 ms from its query, and each voter delays all replies as long after it applies a directory's rename or removal (not built) | Exact, and the only candidate for recovering most of the cost. It changes the index, adds 20 ms to each `rmdir` and to concurrent requests, and still costs a FUSE request for each name. |
| No cache (f21013d) | Exact, and it removed the verification, a query and a watchdog message. It was up to 120 times slower. |
| **The daemon keeps names for 20 ms from its query, and the renaming or removing client waits as long** | Chosen. Exact for every acknowledged change, without a change to the index. Before the acknowledgement, two mounts can disagree for 20 ms. |

The name of a volume is still cached, since it is all that identifies one. Only `O_PATH` succeeds on a deleted volume, for 1 s.

Files a second, cached → not cached. Measured with debug builds and 6 peers on loopback at a load of 90 on 32 cores, 200 files of 4 KiB,
medians of three alternating runs. Single runs were up to 18 times slower. The depth counts the names below the volume.

| operation | depth 2 | depth 4 | depth 8 |
|---|---|---|---|
| `stat` | 672 → 465 | 674 → 253 | 776 → 141 |
| `open` | 638 → 348 | 685 → 260 | 829 → 138 |
| Read | 393 → 216 | 366 → 173 | 502 → 120 |
| Create | 192 → 86 | 149 → 88 | 123 → 88 |
| `unlink` | 321 → 237 | 216 → 180 | 267 → 84 |
| `os.scandir` and `stat` | 12,391 → 730 | 11,293 → 366 | 11,215 → 155 |
| `ls -lR DIR` | 7,265 → 302 | 6,361 → 166 | 6,346 → 51 |
| `cd DIR; ls -l` | 7,883 → 8,552 | 6,499 → 7,040 | 6,632 → 5,694 |
| `tar -C DIR -c .` | 749 → 596 | 646 → 724 | 508 → 570 |

`benchmark-mount --file-mib 32`, debug builds, three alternating runs at a load of about 20. Its other figures involve no directory.

| a second | cached | not cached |
|---|---|---|
| Small files created | 184, 182, 145 | 161, 158, 116 |
| Small files read | 559, 411, 538 | 431, 300, 388 |
| Entries listed with `stat` | 13,159, 13,144, 16,966 | 792, 668, 992 |
| Files deleted | 341, 341, 336 | 221, 170, 228 |

With the lease: release builds, one cluster of 8 peers for each, which took turns in random order. Medians of 9 rounds of 200 files on an idle guest.

| a second | 8004884 | cached for 1 s (91015aa) | lease |
|---|---|---|---|
| Creates | 194 | 167 | 159 |
| Reads | 801 | 682 | 587 |
| `os.scandir` and `stat` | 15,162 | 16,052 | 11,371 |
| Deletes | 443 | 365 | 364 |
| `stat` at depth 8 | 1,074 | 972 | 517 |
| `ls -lR DIR` at depth 8 | 6,533 | 6,813 | 1,224 |
| `rmdir` | 331 | 251 | 36 |

What remains is a FUSE request for each directory of a path, a query for each every 20 ms, and the wait. A longer lease would trade `rmdir` for
deep paths; no other duration was measured. Without the wait, 1 of the 53 tests in `test_mount_conflicts.py` failed, so a library test
now checks the wait itself.

The test found the same fault in the entries of an open listing: a listed link led to its old target, and `chmod` and `truncate`
changed a listed file under its new name. Only regular files that are not open are now answered from it, and a change checks the name.

## What failed

- **Stable inode numbers brought back the double rename.** The kernel completes a rename between two names of one inode by
  itself, so two mounts both "claimed" a file. The first alias compared a lookup with the thread's previous one, and
  `test_only_one_of_two_mounts_renames_a_file` still failed: the kernel looks the destination up twice, and the other mount's
  rename fell between the two. It now compares with the last lookup of another name.
- **Node identities made the cached directory names harmful.** For 1 s after `mv current archived; mkdir current`, a path would
  reach the archived directory. No caching costs a quorum read for each path component, so the last lookup verified the path in
  the same query, and restarted the system call on a mismatch. That was [not enough](#directory-names).
- **A lookup can see this mount's commit before the commit's reply arrives.** That was why a held `flock` stopped excluding: the
  unknown version got a new inode. A lookup now waits for the inode's commit before it compares versions.
- **A lock owner does not identify a process.** It is a hash of the descriptor table's address, which the kernel reuses. In
  `{ /bin/echo a; echo b; /bin/true; echo c; } > file`, the exit of `true` could so commit an extra version. The mount now also
  compares the process IDs, where `/proc` has both. Forgetting the writers at each commit (not built) would need no `/proc`, but a
  writer's `close` after its `fsync` would then leave the writes of other processes uncommitted.
- **A later edit cleared the error of a failed append,** which `fsync` had not yet reported. Only a replacement clears it now (a8071b8).
- **One restart for each renamed directory was too few.** A thread that lost a second race for the same directory let the kernel
  complete its rename. a8071b8 remembered the restart with the new name. Without cached names, the preceding lookup decides, as for files.
- **Shared chunks can disappear between the plan and the commit.** At retention 0, an append that lost a race waited its whole timeout
  for copies of the reclaimed base, and failed with `EIO`. The commit now gives up after 3 s and is planned again (0ee40a0). That loop
  first had no end; it now stops at the timeout (2290d73).

## Costs

`benchmark-mount --file-mib 256`, release builds, two alternating runs on a loaded machine: 4 KiB random writes fell from 9,524 and
10,084 a second to 1,424 and 2,264. An edit now uploads the rest of each partly overwritten block, which is 16 times the bytes, so
that no reader can fetch what was overwritten. A background commit after the `close` could do that instead (not built), but a
crash before it would leave those bytes readable.
