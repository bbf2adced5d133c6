# On Linux 6.1, `job && fusermount3 -u` lost the job's stores

- **Found by** a model that tested a Debian 12 workstation.
- **Symptom:** a version or a complete recovery file had 42% to 83% of them.
- **Cause:** neither the queued writebacks of an exit nor the release keep a mount busy.
- **Fix:** the daemon keeps an `O_PATH` descriptor of the mount from the `open` of a readable and writable handle to its release, on kernels before 6.16.
- **Rejected:** an incomplete recovery file alone, which still loses the stores; and a detached clone of the mount, which needs privileges.
- **Cost:** there, an unmount gets `EBUSY` until the daemon has read the release of such a file, unless only exits have closed it.
- **Test:** `test_unmount_after_an_unmap_loses_no_store[-u]`, on such a kernel. It needs a lagging daemon to fail, and passed its one run without the fix;
  the case `[-uz]` failed.
