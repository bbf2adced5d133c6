# After a mapping's failure, a later write lands under the next lock

- **Found by** a model that tested the mount. 9e1822f had the bug too.
- **Symptom:** `msync` got `EDQUOT`, the holder wrote the file through a new descriptor, and its unlock reported the first failure. Its `close` then committed under another host's lock.
- **Cause:** `commit_other_file` returned the mapping's error before it committed or failed the draft.
- **Fix:** it handles the draft first, and then returns the error.
- **Cost:** none.
- **Test:** `test_write_after_lost_stores_does_not_follow_the_unlock` failed before.
