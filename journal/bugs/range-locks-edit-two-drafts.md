# Range locks on one mount lost an update

- **Found by** a model that tested the mount.
- **Symptom:** Two processes locked different ranges of a file that another host had changed between their opens. One read an old value, and then got `ESTALE` for good.
- **Cause:** They had two inodes, each with its own draft of the same version, so the second commit was a conflict.
- **Fix:** Exclusive locks through different inodes conflict in any range, as between mounts. Each grant then commits the other inode's draft first. `F_GETLK` still reports only overlapping locks, because SQLite decides its rollback by that.
- **Cost:** Such writers take turns.
- **Test:** `test_range_locks_through_two_inodes_lose_no_update`.
