# `retire` failed for a corrupt chunk file until a restart

- **Found by:** a model that tested the operator's tools.
- **Symptom:** A chunk file that vanished and returned corrupt made the command fail.
- **Cause:** The scan kept a corrupt file like an unreadable one.
- **Fix:** The scan removes a file that it has read and that fails its hash.
- **Cost:** None known.
- **Test:** `retire_removes_a_chunk_file_that_returns_corrupt`.
