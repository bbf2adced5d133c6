# Mode `a` acknowledged wrong bytes after a failed writeback

- **Found by** a model that reviewed the code.
- **Symptom:** after write errors in `TMPDIR`, `close` succeeded and all 48 MiB of the append were wrong.
- **Cause:** the bytes waited in a temporary file without a checksum or an `fsync`.
- **Fix:** they wait in the client's spool, which checks a CRC-32 of each MiB.
- **Cost:** up to 1 MiB of memory for each open append. A shorter append needs no file.
- **Tests:** `test_append_fails_if_its_temporary_file_has_lost_bytes`, `content_returns_each_range_or_fails_if_its_file_has_changed`.
