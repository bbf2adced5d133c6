# A reader's hung `open` stopped the disk monitor

- **Found by** a model that tested the core. 9e1822f has the bug too.
- **Symptom:** the `open` of chunk files hung on 2 of 3 holders, in an unanswered fanotify permission event. After 200 s there was no warning and no repair, and `fsck` counted 3 copies.
- **Cause:** a read first tries an `open` with `RESOLVE_CACHED` on a bulk worker. That flag covers only the path walk. The call was not registered as a disk operation, and the blocked worker stopped the timers of the runtime that ran the monitor.
- **Fix:** the call is registered, and the monitor runs on the control thread. Its disk calls stay on the disk threads. Each check also waits for a bulk worker, which covers the same `open` in the host's cache.
- **Rejected:** moving this `open` to a disk thread. Reads from the page cache would then queue behind a slow disk.
- **Cost:** one more lock for each cached read; not measured.
- **Test:** `hung_open_of_a_cached_read_counts_as_running` and `hung_worker_is_reported_until_it_returns` failed before. Only the finder's script, which takes 4 minutes, covers the monitor's thread.
