# A read into a shared mapping was committed as zeros

- **Found by** two models that tested the mount's fixes.
- **Symptom:** `readinto` a mapping, `msync` and `close` succeeded, and whole MiB were zeros. In release 0.1.0 it took a second `mmap` of the file, also a
  read-only one, an `ftruncate`, a write to the same page, an `ls -l` after `fallocate`, or an outage or a pause of 10 s. For a while an unlock or a
  directory's rename did it too, once they wrote mappings back.
- **Cause:** a direct read pins its destination until the reply. `invalidate_inode_pages2` detaches pinned pages too. The kernel calls it at each `mmap` of a
  descriptor with direct I/O, for a direct write, for a reply with a new length or time, and for the watchdog.
- **Fix:** while the mount may have a writable mapping, the daemon finds the destination of each direct read in `/proc/TID/syscall` and `maps`. The watchdog
  stores the bytes there through `/proc/TID/mem` and reads them back, so it no longer matters where the reply lands.
  If it may not trace a caller, that caller's new
  readers use the page cache, which pins nothing, while any file is open with `O_RDWR`.
- **For other pins**, the mount avoids its own invalidations. The watchdog writes pages back with `sync_file_range`, through a random name that the daemon
  resolves without the index. The lease of a writable mapping is always renewed, and the kernel is made to discard the attribute replies of such a file.
- **Failed attempt:** [`EIO` for each read that outlasted a lease](lease-end-fails-unrelated-read.md). It also exempted reads of under 1 s, within which a lease can end just as well.
- **Rejected:** delaying the writeback that precedes an invalidation until the running reads end. The kernel pins up to 256 pages, and may fault each in,
  before the daemon hears of the read.
- **Not fixed:** a read from another file system that pins, of which this mount hears nothing; and a caller that cannot be traced, as under Yama's
  `ptrace_scope` 1 without root, whose source has direct I/O. The page cache for all descriptors would end that, but cached requests name no lock owner.
  AIO and io_uring keep their buffers in structures that the request does not identify.
- **No general fix,** by the source of Linux 6.12 and of a later snapshot: cached descriptors would end the invalidations for `mmap` and writes, but every change
  of the length and the end of a lease still need one. Nothing reports a pin, or a copy into a detached page. All that the daemon sees of the loss is an ordinary
  writeback during some read. Failing on that would fail correct programs, such as SQLite in WAL mode wherever it cannot be traced.
- **Dropped attempt:** finding an AIO buffer through the arguments of `io_submit`. That works only without `FUSE_ASYNC_DIO`, which [io_uring needs](io-uring-read-repeats-bytes.md).
- **Another failed attempt:** [writing the bytes to the mapped file's draft](mapped-read-detaches-other-read.md).
- **Cost,** in three alternating runs of a debug build on three cores of a saturated machine, before [a thread switch](many-reads-deadlock-mount.md) returned: while the mount has a writable mapping, a direct read of
  4 KiB into other memory takes 518 to 714 µs instead of 130 to 306, and one of 1 MiB 2.0 to 3.7 ms instead of 1.6 to 1.8. Reading 32 MiB into a mapping,
  with `fsync`, takes 1.7 to 4.0 s instead of 0.6 to 0.7. In one run, 2,000 reads of 400 bytes took 1.6 s into other memory and 11.8 s into a mapping,
  instead of 0.4 and 0.2 s. Not measured: each `stat` of such a file is a round trip to the watchdog, and each writeback opens the file.
- **Tests:** `test_mount_pinned_pages.py`. Expected to fail: `test_second_mapping_keeps_the_destination_of_a_read_from_another_mount`,
  `test_second_mapping_keeps_the_destination_of_an_asynchronous_read`, `test_second_mapping_keeps_the_destination_of_an_invisible_process`,
  `test_pause_of_the_daemon_keeps_the_destination_of_an_asynchronous_read`.
- **Since [the page cache](../page-cache.md):** No read of a mount pins its destination, and the fix above is gone. Only an `O_DIRECT` read of another file system remains.
