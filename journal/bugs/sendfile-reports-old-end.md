# `sendfile` at the old end of a changed file returns 0 (open)

- **Found by** a model that checked histories. 9e1822f has the bug too.
- **Symptom:** 12 s after another host had replaced the file, or appended to it during an outage of the reader's mount, `sendfile` and `splice` reported its end. `pread` got an error or the new bytes.
- **Cause,** from the symptoms: Linux ends such a read at its cached length without a request, as it does [for io_uring](io-uring-read-misses-replacement.md).
- **Attempts:** none, for the same reason.
- **Test:** `test_sendfile_at_the_end_of_a_replaced_file_fails` is the expected failure. The outage has none.
