# Locks on disjoint ranges interfere on one mount after another host's change (open)

- **Found by** a model that tested the mount.
- **Symptom:** Two workers opened a file before and after another host's update. The exclusive lock of one blocked the other's range, or gave it `EDEADLK`.
  The holder of a shared lock got `ESTALE` after the other's write; 9e1822f has that too.
- **Cause:** They have two inodes, each with its own draft and pages. The conflict is the cost of the fix for lost updates through them
  (`test_range_locks_through_two_inodes_lose_no_update`), which were worse.
- **Not fixed:** A lookup could move an inode whose handles have not accessed it. A program that has only called `fstat`, and takes no lock, would then
  read the new version with the old length. It was tried, and [moved untouched mappings](lookup-moves-untouched-mapping.md).
- **Test:** `test_disjoint_ranges_of_one_mount_are_independent_after_a_remote_change` is the expected failure.
