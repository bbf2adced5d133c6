# Directory leases, and the round trips of a small file

**Problem.** Every lookup was a quorum read of 2 round trips, so a warm pass was nearly as slow as a cold one, and 4 to 26 times slower than on MooseFS or CephFS. A file from `tar` cost
8 round trips, because `O_EXCL` was a commit of its own. [leases.md](../docs/architecture/leases.md) has the design.

## When to recall

| option | result |
|---|---|
| After the command is applied, from its writes alone | No command can bypass it, but followers show the change while a holder still answers the old state. With only this, the simulator failed in 3 of its first 6 seeds. Delaying all reads instead would stall a volume for each dead holder and each new leader. |
| A command carries the directories that it may change, and is rolled back otherwise (not built) | Exact, but a stored format and a second log entry for each miss. It still needs a prediction to be fast. |
| A dry run of the command (not built) | redb has one writer, and a write that waits for a recall is overtaken. |
| **A prediction before the proposal, and the written keys afterwards** | Chosen. The first gives linearizability. The second serves expired sessions, so that no job runs without a live holder, and bounds a wrong prediction. |

A mutation that the prediction does not know recalls everything. Snapshots and `volume encrypt` were written at the same time and needed no code for that. The state machine's tests
check each of their commands against its prediction.

| other choice | why |
|---|---|
| A lease names a node, not a path | The rename of an ancestor then recalls two directories, not a subtree. |
| One session for all leases, which keeps its recalls while it is idle | A renewal has no list, and a revalidation needs no change counters. |
| An explicit suspension | Otherwise a healthy holder that has stopped polling would delay a writer for 0.7 s. |
| Voters carry the end of the leases | An unconditional wait would add 945 ms to each election, also without any lease. A recovery has no votes, and does wait. |
| The holder's ID is in the nonce of its write | No field enters the log, and `tar` keeps its lease. |
| Contention starts with a recall, not with any write | A file that was just written can be read under a lease at once. |
| The name lease of 20 ms stays | Mounts of 0.2.0 rely on that wait, also after `upgrade finalize`. It also serves the path through a contended directory. |

## The kernel's name cache: rejected

A recall could wait for `FUSE_NOTIFY_INVAL_ENTRY`, and the watchdog covers a paused daemon. But the kernel's timeouts do not count a suspend, so after one a process can resolve a
name before the watchdog runs, and `O_PATH` or `stat` sends no further request. That is a wrong answer. The cost is one request to the daemon for each name of a path and for each `stat`,
which is why `ls -lR` and `du` stay behind MooseFS.

## A small file's commit

From latencies under a round trip of 20 ms; the earlier counts are from 0.2.0:

| call | round trips before | now |
|---|---|---|
| `stat`, a missing name, a warm read | 2 | 0; 2 for a `stat` in a directory that another client keeps changing |
| Create and `close` | 6 | 4: upload, confirmation, and 2 for the commit |
| The same with `O_EXCL`, in a new directory | 8 | 4 |
| `unlink`, `mkdir`, `chmod` | 4 | 2 |
| `rename` | 6 | 2 |

| option | result |
|---|---|
| `O_EXCL` under the read lease alone, with a reservation in the background (not built) | Two hosts could both create a lock file after a pause of 1 s instead of 60. |
| `mkdir` reserves all names (not built) | Every new directory would cost a release, and block other hosts for 60 s after a crash. |
| **The second creation of a run reserves all names** | Chosen. It replaces that file's own reservation, and ends 250 ms after the run. Only a crash during a run blocks others. |
| Count the upload's replies as the confirmation (not built) | It saves 1 of 4 round trips, but holders use the confirmation to tell a writer's upload from a forged one. |
| Content in the log entry (not built) | The only way to 2 round trips and 1 fsync. Reads, encryption, `fsck` and a later move to holders all need a second path. |

[small-commits.md](small-commits.md) continues this. A SQLite insert then took 36 round trips, in the commits for its locks, its journal and its pages. Only locks that outlast their release would change that.

## What the simulator finds

`heronfs-sim --leases` found no wrong answer in 472 seeds, with 3.3 million verified answers. Each rule was then disabled in turn:

| disabled rule | first failing seed, of 200 |
|---|---|
| The recall before the proposal | 2 |
| The recall after the command | 13 |
| The wait of a new leader; of the founder of a generation | 15; 123 |
| A renewal's heartbeat round; its wait for earlier entries | 14; 2 |
| A page omits what own writes overlap; a page that a recall has overtaken is dropped | 2; 2 |
| A new ID after an unknown outcome | 92 |
| Writes behind the rename of a file, and of a directory; the removal of implicit parents | None. Each now has a test that fails without it. |
| An outcome is not cached after an overlapping write, or under a later lease | None. Likewise. |
| Directories that are newer than a prediction; a delayed suspension at the leader; the time in a vote | None. Likewise. |

## Results

[performance.md](../docs/performance.md#many-files-through-a-mount) has the comparison. These are single runs of each step at a tenth of the counts, in ms. Other load made the round trip
longer and uneven, so MooseFS's time in the same run is in parentheses.

| row | before | leases | also prefetch and one reservation for a run |
|---|---|---|---|
| Warm `grep -r` | 1,505 (501) | 105 (643) | |
| 100 deep `stat` calls | 1,255 (113) | 48 (100) | |
| Cold `grep -r` | 1,845 (1,627) | 1,309 (1,850) | 422 (1,850) |
| First epoch | 905 (242) | 460 (384) | 447 (384) |
| `tar -x` | 15,206 (4,145) | 9,894 (5,693) | 7,154 (5,693) |

| missed goal | what limits it |
|---|---|
| First epoch | The order is random, so the next names are rarely the next reads. |
| `tar`, `cp`, `git clone`, creates | 4 round trips are 2.9 ms of a file's 8.7. The rest is the work of 8 peers on the same 4 cores, which was not profiled. CephFS takes 3.5 ms, and saves nothing at `close`. |
| `tar` with fsyncs of 15 ms | 82 ms before and 56 now, medians of three. That is three fsyncs: the chunk's two, and the log's. |
| `rsync` with nothing to do | Probably the requests to the daemon, which the kernel's name cache would save. |

**300 readers.** Each looked up a file of the writer's directory twice a second, on the writer's 4 cores. In five alternating rounds of 3 s the writer stored 2,783 files alone and 2,678 beside them, 4% fewer.
Single rounds ranged from 38% fewer to 51% more, so this does not prove a bound of 10%. The first write took 34 to 49 ms instead of 6 to 17. In the simulator, whose leader needs 0.13 ms for each
message, the median write is within 10%, but 200 writes took 22% longer: the recall took 90 ms, and the renewals of all holders then arrive together every 250 ms.

The wait is now random, from 150 to 350 ms. In the simulator, over 500 writes and three seeds, the 99th percentile of a write fell from 40–51 ms to 20–23, and the added total time from 27–31% to 19–28%.
That leader is descheduled after one message in 20, so it exaggerates. With real clients, again on the cores of the peers and the writer, four rounds stored 7, 10, 10 and 12% fewer files
beside the readers, and the median write was 3 to 10% slower. The first write took 89 to 133 ms, which is 3 to 4% of a round. So the bound of 10% is not shown on 3 shared cores.
What remains is mostly the readers' own queries, each of which can start a heartbeat round (from reading). A random delay before a refused lease is requested again gained nothing, and was removed.

## Walks

`rsync` with nothing to do waited for 20 lease reads in turn, each of 2 round trips: one for each subdirectory, and one for each name that overlapping writes of the same mount had left unknown.

| option | result |
|---|---|
| Cache a subdirectory's times from its parent's page (not built) | A new rule of coherence, and no gain for a cold tree. |
| Prefetch after any two misses in one parent (not built) | An `import` would lease hundreds of unrelated packages, and their writers would pay for recalls. |
| **Prefetch 8 if the previous sibling was just used, and read a page for 4 unknown names** | Chosen. It only sends the same requests earlier. A cold `find` fell from 70 to 37 ms, and that `rsync` from 129 to 98. |

### Independent test

One mount walked 30 directories for 60 s, while another changed or swapped one of the next 8 for 280 times, and for 7 more while the first was paused. None of 720 listings and none of their files was stale,
nor any name after overlapping writes. Each of the two tests of the prefetch fails without its rule.

The test of renewals in bursts uses simulated time. Of its 500 writes, 7 take 30 ms or more without the random wait and 4 with it, which is the most that it permits. The slowest takes 71 ms either way, so a bound on the maximum would not tell them apart.

## Exclusive creations in the simulator

`heronfs-sim --reservations` runs the client's `AllNames` and `LeaseHolder`; the tasks around them are a model. 200 seeds passed, with 2,551 faults and 12,164 opens without a request.

| disabled rule | first failing seed |
|---|---|
| No name is taken after the release has begun; or without a lease that shows it absent | 1; 1 |
| A pending name is not taken twice; gets its own reservation; keeps that | 2; 2; 2 |
| The index refuses other clients' creations | 2 |
| It reserves all names only if no single one is reserved | 32 |

## An independent check

A model that wrote none of this code read it, and ran the programs as separate processes on an overloaded machine.

| find | fix |
|---|---|
| From reading: a holder that a new leader had left without a session accepted a delayed page of its first session, although it had acknowledged that page's recall. It answered from it for up to 0.9 s. | Only the reply to a request from after the last change of session changes it again. |
| A creation that a reservation of all names blocked reported only that it had timed out. | The error of an aborted commit names the last refusal. |

| experiment (measured) | result |
|---|---|
| 3 mounts on 5 peers, 320 s with 76 faults: paused and cut-off holders, paused, killed and terminated voters and leaders, restarts of all peers | 1,774 writes, 37,467 reads and 3,000 contested `O_EXCL` and `mkdir` names. No stale answer, second winner or lost write, and no failed read. |
| An outage during a run with 4 open files; then a return of the index, or `SIGKILL` or `SIGTERM` and a new mount | Each queued file was committed. After the plain outage, another mount's `O_EXCL` of those names got `EEXIST`. |
| Another client renames, removes and undeletes, or empties the directory of a run | One creator for each name, and `ENOTEMPTY` for `rmdir`. |
| A removed grant and `snapshot restore`, with a running and with a paused holder; a deleted and recreated volume | The next call saw each. A revocation ended access within 1 s. |
| `If-None-Match` and `If-Match` on two endpoints, the first also against a run | One winner each time. |
| A rolling upgrade from 0.2.0 under mounts of both releases, `finalize`, `volume encrypt`, a forced recovery and `volume import` | No stale answer. A mount of 0.2.0 also shares the names of a run correctly. |
| A mount whose seed is not a voter | A recall and its write took 40 to 70 ms. Cut off from all voters, it gets `EIO`. |

**The 60 s after a crash during a run stay.** A dead reader delays a writer by only 1 s, because it has promised nothing to its programs. The owner of a run has: `open` has
succeeded for names that the index does not know. The index cannot tell a crash from a pause, so any shorter timeout is the pause after which two hosts hold one lock file. Only a round trip
before each `open` returns avoids both, and that is the cost that the run saves. Creations without `O_EXCL`, and other directories, were not blocked.

## `sync MOUNTPOINT` after an eviction: not fixed

A descriptor in the watchdog would pin the hidden directory while the root is open. But the release of the root is asynchronous, so `ls MOUNTPOINT; umount MOUNTPOINT` could get `EBUSY`.
