# `fallocate` succeeded without effect after another host's truncation

- **Found by** a model that tested the mount.
- **Symptom:** `posix_fallocate` of 500 bytes and `fsync` succeeded, and the file was empty.
- **Cause:** only `ftruncate` refreshed the version before it compared lengths.
- **Fix:** the code that both share does so.
- **Cost:** one query for an `fallocate` that starts a draft.
- **Tests:** `test_fallocate_does_not_rely_on_an_outdated_length`.
