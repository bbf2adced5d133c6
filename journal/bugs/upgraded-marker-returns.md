# A marker that feature level 1 had deleted returned after `put -r`

- **Found by:** a model that tested S3 and the operator's tools.
- **Symptom:** It was listed again after the upgrade and a `put -r` of its directory.
- **Cause:** The delete had kept its metadata, and the creation made the directory explicit.
- **Fix:** From feature level 2, the creation of an implicit directory drops its metadata.
- **Cost:** None known.
- **Test:** `marker_that_was_deleted_at_level_1_does_not_return_with_its_directory`.
