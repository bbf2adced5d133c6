# A rename in the root of a `--subdir` mount deadlocked it

- **Found by** a model that tested the commit queue.
- **Symptom:** the rename of a file that was open, written and read never returned, and blocked its directory.
- **Cause:** the rename holds the root's lock and waits for a writeback. The watchdog needs that lock to look up its hidden directory, which only an `opendir` of the root had cached.
- **Fix:** the directory is looked up at the start and after each eviction. If that lookup takes 500 ms, or a task has not reached its file within `--timeout`, the task is withdrawn, and
  a writeback uses an invalidation, which needs no path. That also ends the `ESTALE` of `sync MOUNTPOINT`. A watchdog that stays stopped for `--timeout`, and at least 10 s, is replaced.
- **Rejected:** a descriptor of the directory makes `umount` fail, and a detached clone of the mount needs root.
- **Cost:** an `umount` in the millisecond after an eviction can get `EBUSY`. After a withdrawal, a commit can split a running append, as on a detached mount.
- **Tests:** `test_mapped_file_in_the_root_of_a_subdirectory_mount_can_be_renamed`, `test_sync_of_the_mount_point_succeeds_after_an_eviction`, `test_stopped_watchdog_is_replaced_after_the_timeout`.
