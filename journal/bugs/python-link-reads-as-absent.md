# A symbolic link gave zeros in Zarr, and missing rows in pandas

- **Found by** a model that tested the Python package as a researcher.
- **Symptom:** an array whose chunk directory was a link read as zeros, and a linked Parquet file was skipped.
- **Cause:** the index reports a path through a link as absent, and pyarrow skips the type `link`.
- **Fix:** after such an answer the package looks up the nearest ancestor, and raises `ELOOP` for a link. A link has the type `file` and `islink`, so that its
  open raises.
- **Cost:** an absent path costs one more lookup for each absent level. Directory leases answer those locally.
- **Tests:** `test_link_is_an_error_and_never_absent_data`, `test_linked_chunk_fails_its_read_and_its_partial_write`.
