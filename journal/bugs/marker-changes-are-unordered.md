# A copy of a marker onto itself undid its delete

- **Found by:** a model that tested S3 and the operator's tools.
- **Symptom:** CopyObject of `m/` onto itself overlapped an acknowledged DeleteObject, and the marker stayed in 75 and 86 of 150 rounds.
- **Cause:** The copy required a version, but a directory keeps its version when it becomes a marker or ceases to be one.
- **Fix:** From feature level 2, `SetMarker` checks in the index whether the directory is a marker.
- **Failed attempt:** Serializing copies and deletes with a reserved name. Busy copiers then starved a delete for its whole timeout.
- **Cost:** An endpoint asks the root index for the feature level until that is 2.
- **Test:** `test_copy_onto_its_source_undoes_no_change`.
