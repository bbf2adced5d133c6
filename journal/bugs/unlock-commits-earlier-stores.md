# Each unlock committed the holder's whole mapping, until the quota

- **Found by** a model that tested the mount. The commit of a holder's other files caused it; 9e1822f holds.
- **Symptom:** a job updated a `numpy.memmap` of 4 MiB, and then recorded each step in SQLite or HDF5. It died at a quota of 100 MiB within 30 steps.
- **Cause:** a store is dated by its writeback, which the release requested. So every store counted as made under the lock.
- **Fix:** the holder's mappings are also written back before the grant. The job now stores 9 MB, as with 9e1822f.
- **Failed attempt:** that alone did not help HDF5. Its `close` returns before the kernel sends the release, and the job's next stores came first. So the holder's `close` of the locked handle writes back too, and a release [within 100 ms](late-release-skips-writeback.md) does not.
- **Limits:** a read-only handle gets no flush, and a locked file with cached pages may be mapped, so their release still commits the stores that precede it.
- **Cost (reasoned):** the grant and the holder's `close` wait until its modified pages are in the spool. The `close` of a child did so at first, which took 0.2 s with 200 mappings on a loaded machine.
- **Test:** `test_unlock_commits_no_store_from_before_the_grant` and `test_close_commits_no_later_store` failed before.
