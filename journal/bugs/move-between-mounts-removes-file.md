# A move from one mount to the same path on another mount of the cluster removes the file (fixed for `mv`)

- **Symptom:** `mv a/data/file b/data/file` failed with "No such file or directory", and the file was only a retained version.
- **Cause:** each FUSE mount has its own superblock, and so its own `st_dev`. `mv` compares `st_dev` and `st_ino`, takes the two for different
  files, unlinks the destination, and then opens the source.
- **Why no request shows it:** `rename` returns `EXDEV` in `do_renameat2`, which compares the mounts before any request about the two
  names. The daemon of `b` then gets a `LOOKUP` and an `UNLINK`, exactly as for `rm`. The daemon of `a` gets a `LOOKUP`, exactly as for `stat`.
  A reply cannot set `st_dev`: the kernel allocates it with the superblock.
- **Fix:** for an `UNLINK` by a process named `mv`, the daemon reads its arguments in `/proc`. It refuses if a source of that name on another mount of heronfs has the same size and
  modification time, and it or its directory has the inode number that this file or its directory has on every mount.
- **Rejected:** a second mount as a bind mount of the first needs root and the same credential. Refusing an `UNLINK` whose thread has just
  looked up the same node on another mount would refuse `cmp a/f b/f; rm b/f` in one process, and needs a channel between daemons.
- **Not fixed:** other programs, such as `shutil.move`, which copy the file onto itself and then remove the source. Nor a `mv` that the daemon cannot see, or whose source it cannot read.
- **Cost:** one more read of `/proc` for each `unlink`. A `mv` onto an equal file is also refused if it is in another cluster with the same volume name and directory number.
- **Tests:** `test_move_to_the_same_path_on_another_mount_keeps_the_file` failed in its 9 cases. `test_copy_and_removal_between_mounts_keep_the_file` is the expected failure.

## Independent test

A model ran 17 kinds of `mv` between three mounts. Moves onto equal copies, into other volumes and in opposite directions at once succeeded.

- **Still removed, and now refused:** a file that a `--subdir` mount had created in its root, because that mount has numbers of its own for both, so `ctime` now decides there; an empty directory,
  after which `mv` exited 0; and a source after `--` whose name starts with `-`. `test_move_from_the_root_of_a_subdirectory_mount_distinguishes_a_copy` and
  `test_move_onto_itself_keeps_an_entry_whose_name_resembles_an_option` failed before. `rmdir` now also reads `/proc` once.
- **Cost** (measured, on loopback): each `unlink` of a `mv` read all of its arguments. With 50,000 of them, 300 files took 2.8 s instead of 1.4 s. The daemon now reads them only if the host has a
  second mount of heronfs; there, the cost remains.
