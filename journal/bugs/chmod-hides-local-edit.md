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
- **Feature level 1**, where this was a regression against 9e1822f: a rename changes the parent too, so a change after the parent's last one was none. The
  date is then the later of the commit and the parent's modification time, which no rename can follow unless that time was set back. Date conditions use
  the parent's change time instead. rclone gets `x-amz-meta-mtime` for every changed object, so it no longer depends on the date. It costs one more query,
  for the root directory (reasoned). The tests are `test_*change_of_permissions_*` in `test_s3_level_1.py`.
- **No complete fix exists there.** Once the parent has changed again, a `chmod` and a rename leave the same records. Assuming a `chmod` would keep old
  bytes after `mv`. `test_change_of_permissions_keeps_the_date_beside_a_new_object` is the expected failure.
- **Regression:** The date could then [go back](chmod-sets-date-back.md).
