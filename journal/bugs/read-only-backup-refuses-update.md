# `get -r` could not update a read-only directory of its own backup

- **Found by** a model that tested the clients. 9e1822f left directories writable.
- **Symptom:** After `get -r /v/t backup`, a `get -r /v/t/raw backup/raw` failed with `Permission denied` if `raw` had mode 0555.
- **Cause:** Only a root that `get -r` had created from the same path was made writable.
- **Fix:** If the source is read-only, any root gets the write permission of its owner. A `get` of one file still fails there, as `cp` does.
  So does a `get -r` of a source that has become writable, or into a new directory below it. A repeat of the whole backup works.
- **Cost:** That root stays writable until the next run on its parent.
- **Test:** `test_get_updates_a_read_only_directory_of_a_backup` failed before.
