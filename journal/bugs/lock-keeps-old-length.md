# After the grant of a lock the kernel kept the old length

- **Found by** a model that tested the mount.
- **Symptom:** a store beyond the old end was dropped, `RWF_APPEND` overwrote the previous holder's record, and `ftell` was wrong. A descriptor that
  had appended to a rewritten file was not moved at all.
- **Cause:** an invalidation expires the attributes and leaves the length, which writes and page faults use without a `getattr`. The move skipped
  detached inodes.
- **Fix:** the grant raises the length by a notification. To lower it, the watchdog calls `statx` on the holder's descriptor in `/proc`. Detached
  inodes are moved too.
- **Hidden holders:** no notification lowers a length. If `/proc` does not show the descriptor, the watchdog opens the inode by a private name.
- **Cost:** a grant that finds a shorter file lists the holder's descriptors. Not measured.
- **Tests:** `test_lock_gives_appends_the_current_end`, `test_lock_lets_a_mapping_store_into_appended_bytes`,
  `test_lock_on_a_shortened_file_gives_appends_the_current_end`, `test_lock_moves_a_descriptor_that_has_appended_to_a_rewritten_file`.
