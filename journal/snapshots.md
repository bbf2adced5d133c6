# Snapshots and protection

## The problem

In a trial as a facility's user, an instrument's credential deleted the copy that a paper had used. `cp -r` is writable and not atomic, and retained versions
expire. The targets: a snapshot of a million files in under 1 s, no writer delayed by over 100 ms, index space only for later changes, and reads outside it no slower.

## How the past is kept

| option | outcome |
|---|---|
| Copy the tree in one command | Not built. A create takes 35 to 40 µs, so a million files stop the log for over half a minute, and the index doubles. |
| Copy it in steps behind a write barrier | Not built. The space is the same, and the writers wait or need copy-on-write anyway. |
| Pin retained versions, and replay renames backwards as `restore -r` does | Not built. Attributes have no history, retention can be 0, and a lookup costs all later renames. |
| Share directory nodes with reference counts, and copy the path on a write | Not built. Children are keyed by their directory's number, so one write would copy a whole directory, and anchors need one parent. |
| Stamp entries, and copy one before its first change if the *volume* has a newer snapshot | Not built. It is simplest, but a snapshot of one directory would pin every file that is removed elsewhere, against the quota. |
| The same, if a snapshot *shows* the entry | Built. |

The hard part of the last is a directory that was moved out of the tree: its current ancestors have no snapshot. Marking the moved subtree takes its size. But the move
has preserved the directory's old name, which the anchored paths of a mount need anyway. So the search follows every parent that a directory has had, each with an interval of
snapshots. The same search answers, at a deletion, whether another snapshot still needs a copy, so there is no reference count for each snapshot and copy.

A copy's owner is a new snapshot that shows it. With the oldest, each deletion of a daily rotation would pass on every copy again.

## How front ends tell a snapshot's file from its original

| option | outcome |
|---|---|
| A snapshot field in entries, anchors and each request that takes a version | Not built. About 40 sites in the client and the mount use node IDs. A mount of 0.2.0 would skip the field, and write to the current file. |
| The snapshot's slot in the high bits of each number | Not built. Numbers grow by 2^45 a year, which leaves 12 bits, so slots repeat and an old descriptor would read another snapshot. |
| Consecutive ranges | Not built. They last for about 2^15 snapshots, and a restored voter would issue one twice. |
| A range at a hashed offset | Built. Reads needed no change in the commands, the library, the mount or S3. |

The cost is version numbers above 2^53, which a JSON parser with doubles rounds.

## Names

Snapshots follow their directory, and stay at its last path once it is removed. Binding them to the path alone is simpler, but after `mv` the directory would lose them.
If two of one name meet, the older keeps it, so a writer cannot replace a cited snapshot with `rm -r` and `mv`. For the same reason a real `.snap/NAME` never hides one.

## Protection and owners

- The issue protects the directories above a protected *file*. Then a writer could remove an empty protected directory and create it again. So the directory itself is fixed, which
  also makes its path a key: finding the protections below a renamed directory is one seek.
- An idle index does not know the time, so a query alone called a file unprotected, whose `close` would then fail. The mount asks with its own clock, and confirms a refusal after a logged request.
- An owner is a flag beside `Access::Write`, and a refusal a field of `AccessDenied`. A client of 0.2.0 cannot decode a new variant of either.
- An owner cannot change its own grant, because it could then not send the new list of users to the root group.
- `purge` scans the whole retention queue, because a retained version does not record its key there. Recording it would have needed the scan too, for older versions.

## Authors made listings three times as slow

`cargo run --release -p heronfs-namespace --example scale`, measured with a million files on 3 cores of a saturated machine.

| build | page of 1,000 | open | create | runs |
|---|---|---|---|---|
| Before | 1.2 to 1.8 ms | 20 to 28 µs | 31 to 38 µs | 7 |
| The author is a field of level 3 | 3.5 to 4.8 ms | 26 to 27 µs | 39 to 43 µs | 2 |
| It is stored beside the entry, and a page measures the entry without it | 1.6 to 1.8 ms | 19 to 26 µs | 38 to 43 µs | 3 |
| A page estimates the sizes | 1.1 to 1.5 ms | 19 to 26 µs | 38 to 47 µs | 3 |

A set field of level 3 selects postbag, which decodes six times as slowly as postcard. Directories have no author for that reason: each write decodes its ancestors.
A create remains about 5 µs slower, probably because its stored outcome has the author.

In the same runs a snapshot took 0.5 to 0.6 ms and 225 bytes. The first replacement of a file after it took 81 to 95 µs instead of 72 to 88, and 455 bytes. Inside it, an open took
40 to 54 µs and a page 2.2 to 2.6 ms.

## On a cluster

`measure_snapshot_of_a_million_files`: 3 peers on tmpfs and 3 cores, at a load average of 70 to 100 on 32 cores. A writer replaces files of the snapshot, and each of its
steps is two log commands and a read. 100,000 files change before the deletion. Three runs each.

| action | time | longest step of the writer |
|---|---|---|
| None | | 19 to 28 ms |
| `snapshot create` | 21 to 25 ms | 21 to 30 ms |
| `snapshot diff` | 23 to 24 s | 70 to 86 ms |
| `snapshot delete`, until the space is free | 11 to 12 s | 86 to 106 ms |

A development build that released 340 entries in a command, and not 100, took as long, with steps of 204 to 287 ms. The build and the step size were not measured apart.
With 100,000 mostly empty files, in one run, `ls -R` took 1.5 s, 1.8 s in the snapshot, and `diff` 1.9 s. A restoration of 1,000 of them took 9 s, and of all 64 s: it sends a request for each.

## Checks

The model test passed 4,000 cases with another seed. With its usual seed it fails if the search ignores former parents, or does not narrow the interval at the current one.
`heronfs-bench faults --snapshots --seed 5 --duration 3m --peers 12 --partitions`, with a mount and an S3 endpoint, had 11,191 operations, 11 faults and no violation.
That checker has no quota and renames no directory. `history/moving_tree.rs` does both in a second volume, under the same faults, and compares each snapshot with the states of
its one writer. Adding them to the checker would merge the directories, which it now checks one by one. It fails if the search ignores former parents.

## What an independent test found

| attempt | result |
|---|---|
| Write a file through the mount for longer than `--after`, after an `fsync` | Its `close` failed, although the writer never paused: a draft reaches the index only at its commit. The mount now reports it every 4 s. |
| Empty a directory, move it to depth 255, and remove it | Its snapshot was unreadable for good, and `du`, `fsck` and `snapshot list -r` of the volume failed. The rename is now refused. |
| Delete the S3 marker of a directory with objects, and restore the snapshot | The marker did not return, and `diff` showed nothing: the directory stayed implicit. Fixed. |
| Change a protected file by `cp`, `mv`, `rm -r` above it, `restore -r`, `snapshot restore`, a multipart upload that began earlier, a copy onto itself, or a leased mount | Each was refused. |
| Aliases, removed directories and a real `.snap` through two mounts; a removed or revoked owner; zero retention under a quota | As documented. |
| Pass a version number that a double has rounded | Exit code 3. A number is checked against its path, so it cannot select another file. |

For the drafts, a periodic commit would publish partial files, and an exemption for the open file would let an old descriptor overwrite a protected one. The report is an empty change
of attributes, so `restore -r --at` warns of an unknown earlier mode for the version that it has touched.

For the renames, a snapshot's paths cannot go into its directory's subtree bound, because each further snapshot would add to it. The header keeps the largest one, so only a rename near the
limits visits the snapshots.

## What stands in the way

`snapshot diff` and `restore` list both trees, so they take the time of the tree and not of its changes. The preserved entries give the removals and modifications, but a new
entry leaves no record. A directory-level stamp of the latest change below it would let a diff skip subtrees, at the cost of writing every ancestor once after each snapshot.
A mount has no leases inside a snapshot, so each lookup there asks the index, although the answer changes only at the deletion.
