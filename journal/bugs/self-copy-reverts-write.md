# A copy onto its source undid a concurrent write or delete

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** A CopyObject that only replaced metadata overlapped a PutObject or a DeleteObject. Both succeeded, and the key had its
  old content again: 77 to 80 of 100 writes, and 67 to 70 of 100 deletes.
- **Cause:** The copy named the version that it had read and committed without a condition. The index accepts a retained source, so the
  commit was a restore. `heronfs cp`, `Client::copy` and the copy of a directory marker did the same.
- **Fix:** A copy onto its source requires the version that it read. The endpoint then reads and evaluates the request again until its
  timeout; `cp` and the library fail as unavailable. 0 of 200 in the same script.
- **Considered:** Requiring a current source for a copy to another key. No mutation can state that, and such a copy is a read followed by a
  write, as in S3.
- **Cost:** A copy that loses a race confirms its chunks again (reasoned).
- **Test:** `test_copy_onto_its_source_undoes_no_change`.
