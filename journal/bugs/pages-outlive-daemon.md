# Cached pages were served without a limit after the daemon had ended

- **Found by** a model that tested the mount.
- **Symptom:** 15 s after a replacement, mappings and `sendfile` on a stopped or killed mount returned the old bytes. With about 2,000 pages awaiting
  a paused daemon, a page behind them stayed too.
- **Cause:** the watchdog discarded its deadlines at the end of its input, and the ranges beyond its 2,048 threads.
- **Fix:** it then drops the pages of every inode with a deadline, and ignores stop signals so that it outlasts the daemon. It splits only ranges
  whose thread is blocked, which needs no limit.
- **Not fixed:** `SIGKILL` for both processes leaves nobody to drop pages. After `umount -f`, Linux 7.3 refuses the notification, and nothing
  announces the abort before it. The source of 6.1 accepts it. An `mmap` of a descriptor with direct I/O drops pages without a
  request, but after the abort nothing can be opened, and a descriptor that the watchdog held in advance would make `umount` fail as busy just after the
  last `close`. That follows from the source of 6.12, and was not built.
- **Cost:** The watchdog ends after the daemon.
- **Tests:** `test_mapping_loses_its_pages_when_the_daemon_ends`, of which those two cases are expected failures, and
  `test_pages_expire_behind_thousands_of_unanswered_reads`.
