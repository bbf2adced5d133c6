# Mounting one directory, and mounting at boot

Workstations could not mount from fstab, and a group wants its own directory at `/mnt/lab`, not all volumes.

| option for `--subdir` | verdict |
|---|---|
| Mount all volumes at a private path, and bind the directory | Not built. It needs root, and the daemon would have to watch for the unmount of the bind mount. |
| Translate the inode number 1 in each request, reply and notification | Not built. Every later request type would need it too. |
| **Put the directory in the inode table with the number 1** | Chosen. The special cases of the root now ask whether it lists volumes, and the directory needs none of its own. |

Its name in the table is its whole remote path, so recovery files and messages keep remote paths. The watchdog, which looks up moved directories, gets paths relative to the
directory's current one. The root needs a node, so unlike a mount of all volumes this one cannot start offline.

As a check, 11 files of mount tests (214 tests: semantics, moved directories, modes, programs, open files, races, locks, times, sync, cached writes, implicit commits) ran once with
their test directory as the mount point of a `--subdir` mount. 209 passed, and 5 were the usual expected failures.

## The daemon's log

A daemon that keeps the caller's standard error makes `$(mount ...)` and `ssh` wait forever. A log file needs rotation, and without a log the cause of an `EIO` is lost.
So the daemon writes to `logger`, and reports its start, or its error and exit code, through a pipe. The process starts itself again instead of forking, because it already has threads.

## Independent test

A tester that wrote none of this found no lost write and no wrong answer with: `..`, a symbolic link and `.snap` at the root; a snapshot as the root; a root of mode 0;
a root that was renamed and then removed under an open writer, whose `close` failed and left a recovery file; a queued commit of a killed mount, which the mount
of another directory finished at the right path; a source with a space and a comma; `mount -a` twice; an absent directory with `nofail`; and seeds that refuse connections.

| finding | state |
|---|---|
| `x-systemd.automount` cannot work. While a mount is pending, `autofs_d_manage` blocks every process outside the automounter's process group. The daemon calls `setsid` before it opens the mount point, and the watchdog probes it from a group of its own. | From the kernel's source; the test kernel has no autofs. The manual no longer recommends it. Both processes would have to stay in the caller's group until the mount is ready. |
| The daemon keeps the caller's working directory, so that file system stays busy, and its inherited descriptors, such as the lock of `flock FILE heronfs mount --background`. | Open. Relative paths of the options need that directory. |
| After Ctrl-C during the start of `--background`, the daemon still mounts. | Open. A later `setsid` would fix it too. |

The tests failed as they should for each of these mutations: names in the root cached like volumes, no `ELOOP`, a root without its remote path, a root's path that is not
stripped for the watchdog, an ignored `ro`, an ignored unknown option, and a lost exit code.
