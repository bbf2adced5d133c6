# `cp -r` and `undelete -r` failed for a renamed marker at the limit on metadata

- **Found by:** a model that wrote a test of `cp` at that limit. It is a regression from [the fix of `LastModified`](last-modified-misses-changes.md).
- **Symptom:** `cp -r` was refused after a `mv` of a directory whose marker had 8 KiB of metadata.
- **Cause:** The index adds its own keys beyond the limit, and the commands sent them back.
- **Fix:** `Entry::copy_metadata` drops all such keys, for `cp`, `put -r` and `undelete`.
- **Cost:** None.
- **Test:** `test_metadata_at_its_limit_survives_a_copy_and_an_undelete`.
