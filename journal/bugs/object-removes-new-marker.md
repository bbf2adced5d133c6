# PutObject of a parent removed a new marker

- **Found by:** a model that tested S3 and the operator's tools. It is a regression of [the fix for empty
  directories](empty-directories-refuse-keys.md).
- **Symptom:** PutObject of `d` overlapped that of `d/e/`. Both got 200, and the marker was gone in 26 and 33 of 400 rounds.
- **Cause:** The removal required a version, but a directory keeps its version when it becomes a marker or ceases to be one.
- **Fix:** From feature level 2, `RemoveMode::EmptyTree` fails for a marker.
- **Cost:** None known.
- **Test:** `conditions_on_a_marker_hold_although_its_directory_keeps_its_version`.
