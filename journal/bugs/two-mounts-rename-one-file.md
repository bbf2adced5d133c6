# Two mounts both renamed one file, and an `open` overwrote a renamed one

- **Found by** a model that tested the clients.
- **Symptom:** with the daemon in its own PID namespace, 6 to 10 of 300 jobs were claimed by both hosts. An `open` with `O_TRUNC` changed a file that had been renamed away.
- **Cause:** the kernel completes a rename between two names of one inode by itself, and the mount prevented that by remembering each thread's last lookup. All such callers have the thread ID 0. The record also expired after 500 ms, so a pause had the same effect.
- **Fix:** for the ID 0, an inode that a lookup has found under another name is replaced by a new one; for a directory only within 10 s. Listings never answer that ID. A thread's record keeps its checks after 500 ms, and loses only what saves a query.
- **Cost:** for such callers, another client's rename changes the inode number.
- **Test:** `test_mount_in_its_own_pid_namespace_does_not_repeat_a_rename`. The pause was not reproduced.
