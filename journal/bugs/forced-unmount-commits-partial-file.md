# `umount -f` committed half-written files

- **Found by** a model that tested the mount.
- **Symptom:** the writer got `ENOTCONN`, and its first 10 bytes replaced the saved version.
- **Cause:** an abort ends the session like an unmount, which was taken as proof that every file was closed.
- **Fix:** a remaining draft is committed only after a lazy unmount, and only if no system call has changed it since its last commit. `umount -f` aborts
  before it detaches, so the daemon checks at each writeback, at a flush that leaves a draft, and every 4 s for a mapping, whether the mount is detached
  and still connected. inotify must then report the end of the superblock.
- **Failed attempts:** Earlier forms committed [a bare truncation](aborted-mount-commits-truncation.md) or [a torn
  mapping](aborted-mount-commits-torn-mapping.md), or [dropped a truncation](lazy-unmount-drops-truncation.md).
- **Cost:** if a plain `umount` overtakes a release that the daemon has not yet read, the stores of a mapping that outlasted its descriptor go to the
  recovery directory, and a truncation that its `close` has not committed has no effect. Both are logged. From reading, an abort through
  `/sys/fs/fuse` of a mount that is already detached still passes for an unmount if its last job ends within 1 s.
- **Tests:** `test_forced_unmount_commits_no_open_file`, `test_forced_unmount_commits_no_file_that_is_closed_just_afterwards`,
  `test_lazy_unmount_commits_a_mapping_that_outlasts_its_descriptor`, and `test_lazy_unmount_commits_the_truncation_of_a_hidden_job`, which fails without
  the fix only if the release is lost.
