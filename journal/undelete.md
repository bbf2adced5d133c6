# Undoing removals and changes

## The problem

Release 0.2.0 stored the directory of an `rm -r` with each removal, but not the command. `undelete -r` inferred commands from pauses of 1 and 10 s,
from restored contents and from a program's own cleanup. Each rule repaired one history and misjudged another, always with exit code 0:

| history | result in 0.2.0 |
|---|---|
| `rm -r` is interrupted, some files are written anew, and it is repeated | The old contents returned. |
| One file is restored between the two commands | 3,954 of 6,000 files returned. |
| A job rewrites the last removed file 11 s into one command | 1 of 21 files returned. |
| A job commits a file during an `rm -r` through a mount | Only the later removals were undone. |
| A file was truncated, and `--at` names a time before that | "Restoring ... as of", and the file stayed empty. |

The first two have the same times as the third, and need the opposite answer, so no rule on times can be right.

## Which removal

| option | verdict |
|---|---|
| More rules on times | Three were built for 0.2.0. See above. |
| Always require `--at` | Exact, but the commonest case, one mistaken `rm -r`, would first need a search for its time. |
| A command ID, and undo the last command | An interrupted command and its repeat have two IDs, so part of the tree would be missing. |
| A process ID from the mount | `xargs rm` is many processes, and it does not say which of two overlapping ones the user means. |
| A command ID, and join the commands with one root node | **Chosen.** At each path the first removal within a command wins, because later ones are the stubs of a running job. Between commands the last wins. |

Removals without an ID keep one rule, the pause of 10 s. It also joins neighboring commands, because a shell loop of `heronfs rm -r` is one mistake.
If an entry was written in mid-sequence, the command refuses and prints each possible start. The cleanup rule is deleted, so a temporary file that
was removed less than 10 s before a mount's `rm -r` returns with the tree. `cp -r` followed by `rm -r` has the same times, and there every file must return.
A surplus file is the cheaper error.

Two histories look ambiguous and are not. A file that is restored and removed again has one content. A first removal whose path a rename has filled again
is a replacement, and disk format 2 recorded every replacement so.

Exit code 0 now means that every selected entry is back. A path that has other content gives 7, where 0.2.0 counted it as skipped.

## The tree at a time

Retained versions have only their last path. A `restore -r --at` from them alone is wrong after the commonest edit of all, `mv file file~` and a new `file`,
and after any `mv` of a directory.

| option | verdict |
|---|---|
| Report entries whose `ctime` is after the time | Finds what was moved within or into the tree, but nothing that left it. Kept for renames before level 3. |
| Retain the source of a rename like a removal | A directory would need a record for each descendant. |
| One record for each rename, by time | **Chosen.** One more key for each rename, for the retention. The client follows the renames forwards to find the trees to list, and backwards from each version to its earlier path. |

The records are keyed by time, not by path, because a rename of any ancestor matters, and so does one at a later location. The cost is that `--at` reads
all renames of the volume since that time, twice: the second pass detects a rename during the listing.

Files that were created later stay unless `--delete` is given, as with rsync. SQLite journals are the exception, because a later one corrupts the
restored database. Modes and modification times have no versions; the index knows when those of a file last changed, so `restore` reports such a file.

A volume whose retention was 0 for a while had no record of that, and `--delete` would have taken its replaced files for later ones. From level 3
a change without retention counts as a discard.

Measured once, with a development build, 3 local peers and empty files, on a machine whose cores were saturated:

| files | `undelete -r` after an interrupted `rm -r` and its repeat | `restore -r` after `mv` of the root | its repeat, which skips all |
|---|---|---|---|
| 5,000 | 3.1 s, 32 MiB | 2.9 s, 34 MiB | 0.3 s, 39 MiB |
| 50,000 | 35 s, 81 MiB | 32 s, 103 MiB | 2.7 s, 169 MiB |

The first version restored a database whose write-ahead log was open for writing at that time, and left the current log beside it. The files of one database now stay together. The randomized test passed 60 seeds of 60 steps. It fails if the first command wins instead of the last.
The record's cost is below the noise of a saturated machine. The medians of 3,000 renames through a mount, in three alternating runs, were 10.0, 9.6 and 12.3 ms
with it, and 11.9, 9.1 and 11.2 ms in a volume without retention. `--at` reads 9,000 records twice in 0.15 s. They expired within 5 s of a retention of 2 s.
Like retained empty files, they are bounded by the retention and not by the quota.

## Directory markers

The delete of an S3 marker used to leave its time and metadata in the directory, so a directory that stayed, or that `mkdir` had made, lost it. It is now
a retained directory record with its own version and the directory's node. A flag marks it instead of a new cause, which a client of 0.2.0 could not decode.

## Implicit commits

A mount commits an open file at each unlock, and whenever a child process closes its copy of the descriptor. Each version was retained: a job that wrote
32 MiB in 256 parts stored 105 MB, and one with a mapping of 16 MiB died at a quota of 64 MiB.

| option | verdict |
|---|---|
| Destroy the replaced version at once | Ends the running reads of other hosts. |
| Readers take a hold when they notice the replacement | Needs write access and a log entry for each reader, and a paused reader is too late. |
| Discard such versions first under a quota | Again ends running reads, and without a quota they stay for 7 days. |
| The request says "do not retain what I replace" | Any writer could erase any version for good. |
| Mark the version; keep it for 1 hour, unlisted and uncharged | **Chosen.** One hour is what a full quota guarantees to every reader. The mark is a hash of the open file's ID, so a reader of the entry cannot use it. |

The cost is disk space outside the quota. At first only the hour bounded it: a job that rewrote 4 MiB under 40 locks stored 160 MiB in 3.6 s at a quota of 16 MiB,
so one job could fill the cluster. The index now counts those blobs, and destroys the oldest superseded versions above the size of the quota. A reader of one then fails.
A time between two superseded versions has no content,
so the next version records the first of their times, and `restore --at` reports that file instead of taking it for a later one.

## An independent check

A model that wrote none of this tested it on clusters of 3 peers. Each of these had exit code 0:

| history | result | now |
|---|---|---|
| `chmod 777` of a directory of 0700, then `restore -r --at` | The mode stayed, or returned with the removed directory. | The index dates the change (`Entry::mode_changed`), and the command exits with 3. |
| A private directory is removed, and a job creates its path again | The private files returned into a directory of 0755. | The directory first loses those permissions. Setting the earlier mode whole could expose the later files. |
| `restore FILE --at`, after a `chmod`, or after a rename without a record | The wrong mode, or a file that had another path then. | Exit code 3, as with `-r`. |
| `restore DB` beside a later `DB-wal` | A database with a foreign journal. | Exit code 7. A journal that is older than the removal stays valid, as after `rm DB`. |
| `restore -r` removes a later journal | The text said "0 files written". | It counts the removals. |
| `put FILE -- COMMAND` or `put -` replaces a file of 0600 | 0644. | The mode stays. |
| Ctrl-C for `put FILE -- COMMAND` | The command got SIGINT twice. | `put` reads the signal's `si_code`. A test for the foreground process group would lose the signal of `kill -INT`. |

These held: swaps of files and directories, `sed -i`, `rsync`, links, appends, a command that is silent for longer than `--timeout`, a client of 0.2.0, and a
`restore -r` beside a job that renames its new files. Beside a loop that renames a directory of the tree, it exits with 4 before any change.
After the fixes, 57 random histories of 45 steps through a mount (edits, appends, truncations, links, `cp -a`, `chmod`, implicit commits) had 255 restorations with `--delete`
and 100 of `undelete -r`. On a second mount, every content, mode and file time was that of the snapshot, or the command had named the entry.
With peers of 0.2.0 and no `chmod`, 73 histories had no wrong or surplus entry after exit code 0. Missing entries were not counted there, because one that is moved out has no record.

Two limits remain. Of concurrent removals with different roots, one that ends before the outer one starts counts as earlier: 3,500 of 4,200 files returned in 1 of 3 runs,
with the notice. And the parents of the argument get the default mode, because only a listing of their whole trees would find their records.
