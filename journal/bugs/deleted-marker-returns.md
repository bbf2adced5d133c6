# A deleted directory marker was listed again

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** `m/` was deleted while `m/x` existed. After `heronfs mkdir -p` it was listed again.
- **Cause:** The delete only made the directory implicit, and kept the content type that makes an explicit directory an object.
- **Fix:** The endpoint first clears the metadata of a marker that has entries.
- **Cost:** Two queries for each delete of a marker, and a mutation if it has entries.
- **Test:** `test_deleted_marker_is_not_listed_after_mkdir`.
