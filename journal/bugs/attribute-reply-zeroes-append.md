# A `stat` during an append can zero the bytes of the next one (open, not reproduced)

- **Found by:** a model that read the source of Linux.
- **Cause:** An append to a file without cached pages sends no update, so the reply to a `getattr` can raise the kernel's length before that `write` returns.
  `fuse_change_attributes` sets the length, releases its lock, and then zeroes the rest of the last page and drops the pages. If that thread is preempted in
  between until a second append and the first page read are complete, it zeroes appended bytes. Readers see that until the drop, which writes them back
  if a mapping has modified the page.
- **Attempts:** 5,953 files with 4 appends each, 6 threads in `fstat` and a mapped reader showed no zeros.
- **Rejected,** without building them: A raise before each such reply must exclude a truncation, so `stat` would wait for the file's commits. Making the
  kernel discard the reply would give `stat` a size that a mapping cannot reach yet, which is the likelier failure.
- **Test:** none. No call was found that holds a thread in that window.
- **Since [the page cache](../page-cache.md):** It needs a direct append to a file without readers.
