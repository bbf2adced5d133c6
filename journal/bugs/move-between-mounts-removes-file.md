# `mv` from one mount to the same path on another mount of the cluster removes the file (open)

- **Symptom:** `mv a/data/file b/data/file` fails with "No such file or directory", and the file is only a retained version.
- **Cause:** each FUSE mount has its own superblock, and so its own `st_dev`. `mv` compares `st_dev` and `st_ino`, takes the two for different
  files, unlinks the destination, and then opens the source.
- **Why the daemon cannot know:** `rename` returns `EXDEV` in `do_renameat2`, which compares the mounts before any request about the two
  names. The daemon of `b` then gets a `LOOKUP` and an `UNLINK`, exactly as for `rm`. The daemon of `a` gets a `LOOKUP`, exactly as for `stat`.
  A reply cannot set `st_dev`: the kernel allocates it with the superblock.
- **Rejected:** a second mount as a bind mount of the first needs root and the same credential. Refusing an `UNLINK` whose thread has just
  looked up the same node on another mount would refuse `cmp a/f b/f; rm b/f` in one process, and needs a channel between daemons.
- **Test:** `test_move_to_the_same_path_on_another_mount_keeps_the_file`, an expected failure.
