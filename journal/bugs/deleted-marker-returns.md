# A deleted directory marker was listed again

- **Found by:** A model that tested the S3 endpoint and the file commands.
- **How it showed:** `m/` was deleted while `m/x` existed. After `heronfs mkdir -p` it was listed again.
- **Cause:** The delete only made the directory implicit, and kept the content type that makes an explicit directory an object.
- **Fix:** From feature level 2, the index drops the metadata of an implicit directory that is created again. Clearing it in the endpoint
  [made the delete two writes](marker-delete-removes-later-marker.md).
- **Cost:** None.
- **Test:** `test_deleted_marker_is_not_listed_after_mkdir`.
