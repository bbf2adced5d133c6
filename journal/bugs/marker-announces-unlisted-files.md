# `sync --last` stored a marker that was written after the listing

- **Found by** a model that tested the connectors under faults.
- **Symptom:** the stored manifest named a file that the volume lacked.
- **Cause:** without `--min-age` the upload read whatever the path had by then. A download followed a replacement.
- **Fix:** a marker is transferred only in its listed state. Otherwise another pass follows.
- **Cost:** none.
- **Tests:** `test_marker_that_changes_after_its_listing_waits_for_another_pass`.
