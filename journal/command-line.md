# Local clusters and tree transfers

## Addresses of local peers

A restarted peer should keep its address, tests may use no fixed port, and 4,000 peers hold about 100,000
connections. With port 0 on 127.0.0.1, the port of a killed peer can go to an outgoing connection or to another test
before the restart. So each peer has its own address in 127.74.0.0/16, and a cluster reserves one port for all of them
by holding a listener on 127.74.0.0. Outgoing connections come from 127.0.0.1 and cannot collide with it.

## Ending the peers with their parent

`PR_SET_PDEATHSIG` fires when the spawning *thread* ends, and tests restart peers from scoped threads. A thread in each
peer that waits on a pipe costs 4,000 thread IDs. One shell leads the peers' process group instead, and kills the group
when its pipe from the parent closes. A test checks this with SIGKILL.

## Resuming a tree

Size and modification time, as rsync compares by default, miss a change that keeps both. The index already has each
file's BLAKE3 hash, so a resumed transfer hashes the local files of equal size. Measured on 10,000 files of 16 KiB in
tmpfs, on a heavily loaded machine: a repeated `put -r` or `get -r` takes 0.4 s. The cost is that resuming a large tree
reads it once.

## What the first real-process tests found

- `put` of an **empty** file with two live peers exited 5, not 4. It has no upload, so its commit was the first request
  that needed three peers, and the abort could not commit either. It now sends an empty log entry first.
- Directory times were wrong twice. The index updates a directory's time with each child, so `put -r` sets them last.
  `get -r` then created empty directories after it had finished their parents, so it finishes the innermost first.
- The demo repaired nothing: a random 4 of 20 peers left every chunk with at least 4 of its 6 copies. The demo now
  kills four holders of one chunk, and the 100-peer test also chooses holders and asserts that pulls and drops happened.
- An unreachable cluster gave exit code 4 after 30.02 s, just over the documented 30 s. Operations now get 95% of
  `--timeout`.
- A benchmark writer that dies closes its pipe, and `put -` cannot tell that from the end of the input. `put --size`
  exists for that. This was found by reading the code, not by a failure.

## Scale of `heronfs dev`

Measured on 20 cores that builds and simulations already saturated, at low priority. 1,000 peers were ready after 101 s,
with 3 threads and 5.8 MiB of anonymous memory each; `put`, `cat` and `fsck` were correct. A run with 4,000 was stopped
at 2,821 peers after 3 minutes: the peers were starved of CPU, and their ring views alternated between stable and
unstable. Starting a peer cost about 0.1 core-seconds up to 1,500 peers.

## A writer with a shared mapping

`put` compared size, `mtime` and `ctime`. While a thread stored one counter at both ends of a mapped 128 MiB file, it exited 0
and stored two different values. Measured on Linux 7.3; XFS and NFS were not available:

| | ext4, btrfs | tmpfs | overlayfs |
|---|---|---|---|
| A new mapping's load and then store changes `ctime` | yes | **no** | yes |
| A second store changes it | no | no | no |
| A store after `fdatasync` changes it | yes | **no** | yes |
| A mapping without a descriptor prevents a read lease | yes | yes | **no** |

Everywhere, a lease on another user's file is `EACCES`. A held lease blocks a writer's `open`, fails it with `EAGAIN` under
`O_NONBLOCK`, and ends its holder with SIGIO unless `F_SETSIG` selects another signal.

| option | verdict |
|---|---|
| Always hash twice | Right everywhere, but a file larger than memory is read from the disk twice. |
| `fdatasync` first | Wrong on tmpfs, and `put` of a new file would wait for its writeback. |
| Hold a lease during the read | Stalls or fails the writer. |
| Hash twice unless a lease is granted, and release it at once | Wrong on tmpfs and overlayfs. **Chosen**, with the lease trusted only on ext4, XFS and btrfs. |

Measured with debug builds, 3 peers on tmpfs and a warm page cache, on a heavily loaded machine; four alternating runs. The times of
`put -r` include the walk below, which opens each path component. No spinning disk was available; the bytes read stand for its cost.

| source | before, s | after, s | bytes read, over the size |
|---|---|---|---|
| 512 MiB on ext4 | 0.35 to 0.57 | 0.35 to 0.43 | 1 |
| 512 MiB on tmpfs | 0.39 to 0.83 | 0.51 to 1.00 | 2 |
| 10,000 files of 16 KiB on ext4 | 2.56 to 2.84 | 2.67 to 3.30 | 1 |
| The same on tmpfs | 2.98 to 3.78 | 2.85 to 3.56 | 2 |
| A repeat of the former, which skips every file | 0.37 to 0.40 | 0.55 to 0.65 | 1 |

## Links that appear during `put -r`

`put -r` opened a file by path up to 16,384 items after its `lstat`. It stored the target of a link that had replaced the file or a
parent, and gave a changed file its old attributes. Comparing device and inode is not enough, because the walk's own `lstat` also
followed a replaced parent. Queued descriptors would exceed the limit on open files, and `openat2` needs Linux 5.6. The walk and the
upload now open each component from the root's descriptor. The tests stop `put` in its `open` with a write lease.

## SQLite journals in `undelete -r`

A journal was restored if `rm -r` followed its removal within 1 s, if it was the last removal, or with `--at` beside a newer database.

| rule | verdict |
|---|---|
| A shorter pause | `rm -r` itself has pauses of any length under load. |
| Omit a short-lived file if a sibling was committed during its life | A first transaction is "commit A, commit B, remove A, remove B", and so is `cp -r` followed by `rm -r`. |
| The same, if the sibling is older than the file | Omits the output of a job that then appends to its log. |
| Omit every file with a journal's name | Loses the transactions in the write-ahead log of a killed program. |
| Omit such a file if its database exists or outlived it | **Chosen.** SQLite removes a journal while the database exists, and `rm -r` removes `db` before `db-journal`. |

Omitted journals are dropped before the sequence is computed, so those of a running program no longer hide an earlier removal.
The temporary files of other programs still depend on the pause.

## The output of a program

A pipe reports the same end of file whether its writer has finished or died, so `job | heronfs put - /data/result` stored a prefix and exited 0.

| option | verdict |
|---|---|
| `--size` | Exact, but few producers know their size. Kept. |
| Search `/proc` for the writers of the pipe, and refuse if a signal killed one (0.2.0) | 214 lines, widened four times, and still wrong both ways: 6 tests showed a missed failure and 2 a false refusal, which discards a stream that may not be repeatable. It cannot see another user's process, a remote one, or one that was reaped before `put` started. It needed Linux 6.15, and reading all descriptors took 0.55 s on a host with 58,000. Deleted. |
| Also refuse on an exit code, in that search | `grep` and `diff` exit 1 with complete output, and a short producer ends before the search, so scripts would fail at random. |
| Let `put` run the command | **Chosen.** Only a parent reliably learns an exit status. |

The cost is that `put -` again stores the output of a killed producer. The replaced version is retained.

- `put` keeps its own write end of the pipe until the child has exited with code 0, so the uploader never sees the end of an incomplete output.
  Waiting for the child after the end of the input would have stopped the keep-alives of the upload, and a child that closes its output and runs
  for 10 more minutes would have lost it.
- The exit code is the child's, as for `timeout` and `env`. It can equal a code of heronfs, but each of those also means that nothing was acknowledged.
- Ctrl-C reaches both processes, and `tcpdump` then exits 0. A signal to `put` therefore always wins over the child's status.
- `put -r -- "$directory" /data/x` was valid before, so two words after a `--` that nothing precedes are still `LOCAL` and `REMOTE`.

## The mode of a root

`get -r` into an existing directory cannot know whether that is a backup or a shared directory, so it keeps its mode. `put -r` then applied that
mode, and a restore opened a private directory. An extended attribute on the root covered only roots that `get -r` had created, on file systems that
have such attributes. Now `put -r` only removes permissions from an existing root, and `get -r` warns when it leaves one more open than its source.
The three expected failures that asked `get -r` to change a root that it cannot identify are replaced by a test of that round trip.
