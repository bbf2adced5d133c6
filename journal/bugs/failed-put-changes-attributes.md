# A failed `put -r` gave old content the attributes of the new file

- **Found by:** a model that tested the operator's tools. It is a regression from the comparison of files that have no whole-file hash.
- **Symptom:** A multipart or edited file of equal size kept its bytes, but got the mode and the time of the local file whose upload had failed.
- **Cause:** The update was queued before the chunks were compared, and only a successful upload voided it.
- **Fix:** It is queued when the file is skipped.
- **Cost:** None.
- **Test:** `test_failed_put_keeps_the_attributes_of_a_file_without_a_hash`.
