# The temporary files of tree commands were read back unchecked

- **Found by** a model that tested the connectors under faults.
- **Symptom:** after a failed writeback, `put -r` panicked in redb. An older state of a page could have lost entries silently.
- **Cause:** Linux reports a failed writeback only to `fsync`.
- **Fix:** each page has a CRC-32 in memory, and a mismatch ends the command with an error.
- **Cost:** 8 bytes of memory for each 4 KiB.
- **Tests:** `page_that_keeps_an_older_state_is_an_error`.
