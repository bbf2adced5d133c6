# After a mapping's failure, a later write lands under the next lock (open)

- **Found by** a model that tested the mount. 9e1822f has the bug too.
- **Symptom:** `msync` got `EDQUOT`, the holder wrote the file through a new descriptor, and its unlock reported the first failure. Its `close` then committed under another host's lock.
- **Cause:** `commit_other_file` returns the mapping's error before it commits or fails the draft.
- **Attempts:** none. It should handle the draft, and then return the error.
- **Test:** `test_write_after_lost_stores_does_not_follow_the_unlock` is the expected failure.
