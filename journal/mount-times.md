# The times of a file around its commit

**Problem.** Two programs need different times for one version.

- `git` records `fstat` just before `close`, and takes any later difference for a local change. The commit advanced `ctime` for 200 of 200
  files, and `mtime` if it took over 20 ms, so `git rebase` stopped in a clean tree after 4 to 29 commits.
- `make` on another host can build from the old version until the commit. The new version must be newer than that output, so it needs the
  time of the commit.

| option | `git` | `make` on another host | `make` on the writer's host |
|---|---|---|---|
| Store the time of the last write | right | misses the version | misses it |
| Store the time of the commit (0.2.0) | stops | right | right |
| Store the commit's time; the writer's mount always reports that of the last write | right | right | misses it, for any file that stays open |
| **The same, only if a writer has called `fstat` since its last write** | right | right | misses it only after such a call |

The last one is built. A rebase of 300 commits of 10 files then ends. The two hosts report times that differ by the duration from the last
write to the commit. The writer's mount reports the stored times once the kernel has forgotten the inode, and `git` then compares the content.

A directory's times had a similar gap: the index learns of a new file at its first commit. The mount now reports its own time for a
directory in which it has created or removed a file, until the directory changes in the index.

An independent check compared the times of 27 sequences of calls with a local disk's. They differ in two ways: `fchmod` between `fstat` and `close` also advances `mtime`, and the
commit of a new file advances its directory's times, also after a `utime`. `git` found no change after a rebase, a stash and a `gc`, and `make` missed none of 160 edits
and repeated no build, for each pair of writing and building mount.

## A draft beside another client's version

A reader gets an open replacement only if it was written after the other client's commit. The first version compared the index's time of that commit with the host's clock.
With a clock 2 s behind, a mount hid its own write; 2 s ahead, it hid an acknowledged one. The mount now reads the index's clock once for each such version, with one logged
request and one query. It keeps its own clock's answer if that lies within the duration of the two, so synchronized hosts lose no precision.
