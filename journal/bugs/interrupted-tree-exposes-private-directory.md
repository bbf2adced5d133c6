# `get -r` and `undelete -r` filled a private directory while it had mode 0755

- **Found by** a model that read the operator's tools.
- **Symptom:** other users could read the files of a 0700 directory during the command, and for good if it was interrupted. A repeated
  `undelete -r` skipped the directory, since it existed.
- **Cause:** both set a directory's attributes last, because each new entry changes its time.
- **Fix:** both create it with its permissions before its entries, and set its time last.
- **Cost (reasoned):** `undelete -r` makes one more write for each directory that a child would not create alike. Such a directory is no longer
  implicit, so it stays when S3 deletes its last key. After an interruption its time stays that of the restoration.
- **Test:** `get_and_undelete_restrict_a_private_directory_before_they_fill_it`.
