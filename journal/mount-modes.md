# Who enforces modes

**Problem.** Release 0.2.0 stored modes and enforced only a file's execute bits. A 0444 file was overwritten, which corrupts a
git-annex repository, and with `--allow-other` every user read a 0600 file.

| option | result |
|---|---|
| The kernel, with `default_permissions` | Not built. The kernel then sends a `getattr` for each directory of each path whose attributes have expired, and ours expire at once. The daemon cannot tell that request from a `stat`, so it would ask the index: a second quorum read for each component. The request also ends the sequence of lookups by which the daemon detects a rename between two names of one inode. `access` would no longer reach the daemon, so it would miss a read-only grant. |
| The daemon, for the owner's write bit only | Misses `--allow-other`. |
| **The daemon, with Linux's rules** | Chosen. No name below a volume is cached, so every path walk and every `open` reaches it. |

A request has the caller's user and group. The supplementary groups and the capabilities come from `/proc/TID/status`, which needs no right
to trace, and is read only if the user ID does not decide. A capability counts only if the caller's user namespace maps the owner;
otherwise `unshare -r` would give any user everything.

`tests/test_mount_modes.py` runs 130 calls as each of six callers on a mount and on a local directory, and compares the results.

An independent check ran `cp -a`, `tar`, `rsync` and `shutil.copytree` on read-only trees as a user without capabilities, and git-annex through `add`, `unlock`, `get`,
`drop` and `fsck`. All gave the local results. `tar` and `rsync` fail as user 0 without capabilities, because they then do not make a directory writable first.
Another user's refused lookups disturbed no open file, rename or SQLite transaction of the owner. The check found these:

- The watchdog's exemption applied to every descendant of the daemon, so `job & exec heronfs mount` let the job read a 0600 file. The daemon now compares the process ID.
- `heronfs mount .` in a covered working directory hid the first mount, and `flock DIR heronfs mount DIR` never returned.
- `df` divided the sum of the free space by the copy count, although a write needs 3 peers that have space.

**Limits.**

- The index stores no owner, so another user's new file belongs to the user who mounted.
- A refused lookup makes the kernel drop the cached name. If that is another process's working directory, its `getcwd` fails until the next
  lookup of it. Only the kernel's own check avoids that.
- `.` and `..` send no request, so they need no search permission.

With directory leases, the kernel could cache the attributes of directories, and `default_permissions` would cost nothing. Compare again then.
