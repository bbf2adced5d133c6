# The delete of a marker also removed the next one

- **Found by:** a model that tested S3 and the operator's tools. It is a regression of [the fix for deleted
  markers](deleted-marker-returns.md).
- **Symptom:** A PutObject of `m/` was acknowledged after the delete had been seen, and its marker was then gone.
- **Cause:** The delete took two mutations under one version, and a directory keeps its version when it becomes a marker or ceases to be
  one.
- **Fix:** It takes one, `RemoveMode::Marker`.
- **Cost:** At feature level 1, a deleted marker returns after `mkdir -p` again.
- **Test:** `test_delete_of_a_marker_does_not_remove_a_later_one`.
