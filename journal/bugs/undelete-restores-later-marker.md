# `undelete -r --at` restored a directory marker that did not exist at that time

- **Found by** a model that tested the clients.
- **Symptom:** `d/file` existed at time T, and an S3 client stored the marker `d/` later. After the removal of both, `undelete -r --at T` restored
  the marker too. It repeats in both orders of removal; a marker from before T is the control.
- **Cause:** A marker is the metadata of a directory, and `--at` compared only the directory's creation time.
- **Fix:** From feature level 2, the index stores the time at which an existing directory becomes a marker. A replacement of the marker keeps that time.
  `--at` restores the directory without a later marker.
- **Limits:** Attributes have no versions. A marker that was replaced after T returns with its last metadata, as a file does with its last mode.
  One that was deleted and stored again after T is omitted, since its deletion retained nothing.
- **Cost:** About 40 bytes in such a directory.
- **Test:** `test_undelete_restores_only_a_marker_that_was_created_before_its_time` failed before. At level 1,
  `test_undelete_omits_a_marker_that_was_created_after_its_time` is expected to fail.
