# The restore of a backup replaced undamaged objects and dropped their metadata

- **Found by:** a model that tested S3 and the operator's tools.
- **Symptom:** `put -r` stored every multipart or edited file again, without its `Content-Type`, `Content-Encoding` and user metadata.
- **Cause:** Such a file has no whole-file hash, so it never counted as identical. A file that lacked copies was stored without metadata too, which came with [the fix for lost files](recursive-put-skips-lost-file.md).
- **Fix:** `put -r` compares it with the chunk hashes of the index, and reads only chunks that an edit has left partly in use. An identical file that lacks
  copies, if only because a holder is slow, is stored with its metadata and its ETag.
- **Cost:** A local file of the same size as such an object is read twice for the comparison.
- **Test:** `test_restore_of_a_backup_replaces_only_an_object_that_differs` and `test_backup_restores_a_volume_whose_copies_are_all_lost`.
