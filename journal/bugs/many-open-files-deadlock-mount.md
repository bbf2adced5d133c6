# More writable open files than the task limit deadlocked the mount

- **Found by** a model that tested the mount's limits.
- **Symptom:** with 3,000 files mapped for writing and a limit of 1,024 tasks, the next checkpoint hung the mount, and its mappings kept a replaced version.
- **Cause:** the watchdog started a thread for each task and two for each deadline. At the limit its main loop waited for a thread to end, the socket filled,
  and the daemon's workers blocked on it. The watchdog's threads waited for those workers.
- **Fix:** [each kind of call has a pool of threads](../watchdog-threads.md), of which some always exist. Neither side blocks on the socket. A writeback of many files has 16 tasks at a time.
- **Cost:** an idle watchdog has 15 more threads. While the socket is full, replies wait for it.
- **Tests:** `test_mount_with_more_mappings_than_tasks_answers_and_ends_leases`.
