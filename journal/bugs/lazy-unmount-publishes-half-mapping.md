# On Linux 6.1, a lazy unmount published a mapped file half written

- **Found by** a model that reviewed the mount against Linux's interfaces.
- **Symptom:** 38 to 369 of 512 pages were new, without a recovery file.
- **Cause:** before Linux 6.16, `munmap` only queues the writebacks, and the end of the mount aborts them.
- **Fix:** the daemon keeps an `O_PATH` descriptor of the mount from the `open` of a readable and writable handle to its release, on kernels before 6.16. The
  superblock so outlasts the last writeback. If no path led to the mount at the `open`, the draft becomes an incomplete recovery file.
- **Cost:** see [the ordinary unmount](unmount-aborts-writebacks.md).
- **Test:** `test_unmount_after_an_unmap_loses_no_store[-uz]`, which can fail only on such a kernel: see `tests/run_on_kernel.py`.
