# An upload failed after a cut of 10 minutes, whatever its timeout

- **Found by** a model that tested the connectors under faults.
- **Symptom:** `put`, `put -r` and `put -- COMMAND` with `--timeout 12h` exited 4.
- **Cause:** the index ends an upload 10 minutes after its last keep-alive, and no caller started again.
- **Fix:** content that can be read again is uploaded again. From feature level 4, the writer of a stream adds its timeout to that of the upload, up to 7 days.
- **Cost:** with a timeout above 8 minutes, a stream costs one more command, and a killed one holds its space for that long.
- **Tests:** `upload_with_an_extended_timeout_outlasts_an_outage_after_any_keep_alive`, `only_an_expired_upload_is_repeated_and_not_forever`.
