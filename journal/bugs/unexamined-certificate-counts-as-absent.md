# A machine certificate whose `stat` failed counted as absent

- **Found by** a model that searched the code for errors that become a default.
- **Symptom:** by reading, an enrolled peer would have been taken for one that is not. `cp -r` likewise took a failed lookup for a directory without an S3
  marker.
- **Cause:** `Path::exists` and `is_ok_and` are false after any error.
- **Fix:** only `ENOENT` means absent.
- **Cost:** none.
- **Tests:** `certificate_whose_path_cannot_be_examined_is_not_absent`.
