# A read with `O_DIRECT` ignored `SIGKILL` during an outage

- **Found by:** a model that tested the [return of asynchronous requests](io-uring-read-repeats-bytes.md), which brought it back.
- **Symptom:** A killed `dd` stayed for 55 s, if its file had been mapped or read before.
- **Cause:** That descriptor used the page cache. With `FUSE_ASYNC_DIO` the kernel sends its direct reads as background requests, and never interrupts those.
- **Fix:** An `open` with `O_DIRECT` always gets direct I/O. From reading, a cached descriptor that gets the flag from `fcntl` still waits, as AIO and io_uring do.
- **Cost:** Such a descriptor never uses the page cache.
- **Test:** `test_signal_ends_a_direct_read_of_a_cached_file_in_an_outage` failed before.
