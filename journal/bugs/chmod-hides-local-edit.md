# A `chmod` made sync tools skip a local edit

- **Found by:** a model that tested S3 and the operator's tools.
- **Symptom:** `aws s3 sync` took the object for newer than the edit, and `rclone copy --update` then overwrote the edit.
- **Cause:** [`LastModified`](last-modified-misses-changes.md) was the change time, which a mode advances like a rename.
- **Fix:** From feature level 2, a change of only the mode or the modification time stores the previous time in the metadata. The value names the change
  time for which it holds, so any other change voids it.
- **Considered:** A new field or variant of an entry would stop older clients from decoding it.
- **Cost:** About 60 bytes for each such file.
- **Test:** `test_change_of_permissions_keeps_the_date_and_a_rename_does_not`.
- **Regression:** A model found that `cp` sent the key back, and so exceeded the limit on metadata. It now drops it.
- **Feature level 1** did not record it. Release 0.2.0 guessed from the parent's times, which [could go back](chmod-sets-date-back.md); 0.3.0 deleted that guess.
